#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

// A pass over a large tensor misses the TLB at every small page, and in a VM each miss walks two
// page tables. Most systems give shared memory huge pages only if it is collapsed into them.
namespace weft {

inline constexpr uint64_t kHugePageBytes = 2 << 20;

// As mmap() of a shared file, but at an address where its huge pages can be mapped whole.
void* map_for_huge_pages(int file, uint64_t offset, uint64_t bytes, int protection);

// Copies the pages into huge ones, for every process that maps them, and fills any holes among
// them. Whoever touches them meanwhile waits.
enum class Collapse : uint8_t {
  kDone,
  kBusy,     // The kernel was using one of the pages at that moment, as for a fault.
  kRefused,  // Before Linux 6.1, or for want of huge pages.
};
Collapse collapse_into_huge_pages(std::span<std::byte> memory);

}  // namespace weft
