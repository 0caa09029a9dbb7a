#pragma once

#include <atomic>
#include <cstddef>
#include <span>
#include <vector>

#include "client/copiers.h"

namespace weft::clients {

// Shared memory that has no pages yet, and will be written whole. Left to faults, each small page
// would cost ten times its copy, in this process and again on the daemon's packet thread. So it is
// filled ahead, a huge page at a time. Several threads may do that at once.
class NewPages {
 public:
  NewPages() = default;
  explicit NewPages(std::span<std::byte> memory);  // It begins at a page.

  // The huge pages that hold any of these bytes, but for those that a thread has begun on.
  void fill(std::span<std::byte> bytes);

  // Up to so many of the huge pages that nobody has begun on.
  void fill_next(size_t most, Copiers::Team team);
  bool has_unfilled() const;

 private:
  std::span<std::byte> page_at(size_t index) const;
  size_t index_of(const std::byte* byte) const;

  std::span<std::byte> memory_;
  std::vector<std::atomic<bool>> is_begun_;
};

}  // namespace weft::clients
