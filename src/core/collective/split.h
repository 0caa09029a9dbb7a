#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

#include "core/base/rounding.h"
#include "core/collective/team.h"

namespace weft {

// Shares laid end to end: where each begins, and where the last ends.
using Marks = std::vector<uint64_t>;

inline Marks marks_of(std::span<const int> shares) {
  Marks marks(shares.size() + 1);
  std::partial_sum(shares.begin(), shares.end(), marks.begin() + 1);
  return marks;
}

// Fractions of 2^32, of which those of any consecutive numbers are evenly spread.
constexpr uint32_t golden_fraction(uint64_t number) {
  return static_cast<uint32_t>(number * 0x9e3779b9);
}

// Cuts an extent into parts of whole slots, in proportion to their shares. Which parts get the odd
// slots depends on the `phase`, a fraction of 2^32, so that they even out over many extents.
class Split {
 public:
  Split(Extent whole, const Marks& marks, uint32_t phase, int slot_bytes)
      : whole_(whole),
        marks_(marks),
        slot_bytes_(slot_bytes),
        slots_(divide_up(whole.length, slot_bytes)),
        bias_(phase * marks.back() >> 32) {}

  Extent part(int index) const { return {start_of(index), start_of(index + 1) - start_of(index)}; }

  int part_at(uint64_t offset) const {
    const uint64_t slot = (offset - whole_.offset) / slot_bytes_;
    const uint64_t mark = ((slot + 1) * marks_.back() - bias_ - 1) / slots_;
    return static_cast<int>(std::ranges::upper_bound(marks_, mark) - marks_.begin() - 1);
  }

 private:
  uint64_t start_of(int index) const {
    const uint64_t slot = (slots_ * marks_[index] + bias_) / marks_.back();
    return whole_.offset + std::min(whole_.length, slot * slot_bytes_);
  }

  Extent whole_;
  std::span<const uint64_t> marks_;
  uint64_t slot_bytes_;
  uint64_t slots_;
  uint64_t bias_;
};

}  // namespace weft
