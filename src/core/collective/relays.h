#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "core/collective/grid.h"
#include "core/collective/slicing.h"

namespace weft {

// How an all-gather or a reduce-scatter uses racks. The hosts sit in the rows of a Grid, and each
// host's block has one relay in every other row, which spreads it there or sums it for that row. So
// a block enters or leaves each rack once.
class Relays {
 public:
  // None if the group or the tensor is too small to gain, or if some host would carry much more
  // than the whole. `blocks_in` gives their bytes, by member, and may ask only for row_of().
  using Blocks = std::function<std::vector<uint64_t>(const Relays&)>;
  static std::optional<Relays> choose(const Roster& roster, Load load, const Blocks& blocks_in,
                                      const Costs& costs);

  int rows() const { return static_cast<int>(rows_.size()); }
  int row_of(int member) const { return seats_[member].row; }

  // These two count rows in a circle.
  const std::vector<int>& members_of(int row) const { return rows_[row % rows()].members; }
  int relay_of(int member, int row) const;  // In its own row, the member itself.

  std::vector<int> mates_of(int member) const;  // The rest of its row, from the next one on.

  // Builder's `origin` for a byte of a member's block. The blocks of one relay lie at equal steps
  // in the tensor, and by their offsets could all fall to one lane. So each row's begin on another.
  uint64_t origin_of(uint64_t offset, int member, uint64_t block_start,
                     const Stripes& stripes) const {
    const int lanes_on = row_of(member) + stripes.lanes - stripes.lane_of(block_start);
    return offset + lanes_on % stripes.lanes * stripes.bytes;
  }

  // Range::turn for what follows so many bytes of one host's share, so that all shares keep step.
  int turn_after(uint64_t bytes) const { return 1 + static_cast<int>(bytes / bytes_in_turn_); }

  auto as_tuple() const { return std::tie(rows_); }

 private:
  struct Seat {
    int row = 0;
    int number = 0;  // Of the blocks that are not empty, those before its own.
  };

  Relays(std::vector<Row> rows, int members);
  void number(std::span<const uint64_t> blocks);
  uint64_t greatest_load(std::span<const uint64_t> blocks) const;

  std::vector<Row> rows_;
  std::vector<Seat> seats_;  // By member.
  uint64_t bytes_in_turn_ = 1;
};

}  // namespace weft
