#include "io/huge_pages.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>

#include "core/base/rounding.h"

namespace weft {
namespace {

constexpr int kCollapse = 25;  // MADV_COLLAPSE, which older headers lack.

}  // namespace

// The addresses stay reserved until the file replaces them, or another thread might take them.
void* map_for_huge_pages(int file, uint64_t offset, uint64_t bytes, int protection) {
  bytes = round_up(bytes, static_cast<uint64_t>(getpagesize()));
  const uint64_t room = bytes + kHugePageBytes;
  void* const reserved =
      mmap(nullptr, room, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (reserved == MAP_FAILED) return MAP_FAILED;
  const uint64_t before = (offset - reinterpret_cast<uintptr_t>(reserved)) % kHugePageBytes;
  std::byte* const start = static_cast<std::byte*>(reserved) + before;
  if (mmap(start, bytes, protection, MAP_SHARED | MAP_NORESERVE | MAP_FIXED, file,
           static_cast<off_t>(offset)) == MAP_FAILED) {
    munmap(reserved, room);
    return MAP_FAILED;
  }
  if (before > 0) munmap(reserved, before);
  munmap(start + bytes, kHugePageBytes - before);
  return start;
}

Collapse collapse_into_huge_pages(std::span<std::byte> memory) {
  if (madvise(memory.data(), memory.size(), kCollapse) == 0) return Collapse::kDone;
  return errno == EAGAIN ? Collapse::kBusy : Collapse::kRefused;
}

}  // namespace weft
