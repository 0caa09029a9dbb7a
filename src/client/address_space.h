#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>

namespace weft::clients {

// So many offsets are handed out in turn, so that the use of a freed buffer is caught. With more,
// blocks that live long would be strewn over all, and leave no gap for a large tensor's scratch.
inline constexpr uint64_t kRotatedBytes = uint64_t{4} << 30;

// Under `ulimit -v`. The application then needs them for its own memory.
bool is_short_of_addresses();

// Hands out stretches of a range of offsets, each in a time that hardly grows with their number.
class AddressSpace {
 public:
  // The first `reserved` bytes are never handed out.
  AddressSpace(uint64_t reserved, uint64_t bytes);

  enum class Reuse { kLate, kSoon };
  std::optional<uint64_t> take(uint64_t bytes, Reuse reuse = Reuse::kLate);
  void give_back(uint64_t offset);                // Needs no memory, and so cannot fail.
  void shorten(uint64_t offset, uint64_t bytes);  // Likewise.

 private:
  struct Stretch {
    uint64_t bytes = 0;
    uint64_t gap = 0;  // That follows it.
  };
  using Position = std::map<uint64_t, Stretch>::iterator;

  uint64_t end_of_turn() const;
  std::optional<uint64_t> find_next_in_turn(uint64_t bytes);
  std::optional<uint64_t> find_smallest_gap(uint64_t bytes) const;
  void set_gap(Position stretch, uint64_t gap);

  uint64_t reserved_;
  uint64_t bytes_;
  std::map<uint64_t, Stretch> stretches_;         // By offset.
  std::set<std::pair<uint64_t, uint64_t>> gaps_;  // Each stretch's gap and offset.
  uint64_t cursor_ = 0;
};

}  // namespace weft::clients
