#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "core/collective/collector.h"
#include "core/collective/grid.h"
#include "core/collective/operations/operations.h"
#include "core/collective/split.h"

// What the all-reduces on a Grid have in common. operations/two_level_all_reduce.cc describes their
// four stages.

namespace weft {

struct Slice {
  Extent extent;
  int lane = 0;
  int number_in_lane = 0;
  uint32_t phase = 0;

  // As Range::turn. Inputs are sent some slices ahead of results, so that links stay busy while
  // columns work. Those come first: they carry few bytes, and whole rows wait for them.
  static constexpr int kInputsAhead = 3;
  int inputs_ahead = kInputsAhead;
  int turn_of_columns = 0;
  int turn_of_inputs() const { return turn_of_columns + 1 + 2 * number_in_lane; }
  int turn_of_results() const { return turn_of_inputs() + 1 + 2 * inputs_ahead; }
};

// Lanes take whole slices in turn, so that each can reuse scratch of its own.
std::vector<Slice> cut_into_slices(Builder& builder, const EpochPlan& epoch);

// A host's place in a grid.
struct Seat {
  int row = 0;
  int position = 0;

  auto operator<=>(const Seat&) const = default;
};

// As Stream::phase.
struct Phases {
  const char* operands;
  const char* results;
};
inline constexpr Phases kPhasesOfRow = {"a row's operands", "a row's results"};
inline constexpr Phases kPhasesOfColumn = {"a column's operands", "a column's results"};

// The streams between this host and one other, of which either may reduce for the other.
struct GridPeer {
  Outlet operands_out;
  Outlet results_out;
  Inlet operands_in;
  Inlet results_in;

  static GridPeer with(HostId host, Builder& builder, Phases phases);

  // Has that host reduce an extent. Returns the gate of the result.
  Gate hand_over(Builder& builder, Extent extent, const Term& operand, unsigned widening);
};

// For an extent of the output.
inline Range sending_result(Extent extent, Gate gate) {
  return Range{.length = extent.length, .from = output_at(extent.offset), .gates = {gate}};
}
inline Range receiving_result(Extent extent) {
  return Range{.length = extent.length, .to = output_at(extent.offset)};
}

// Everybody begins with its next neighbour, so that no host hears from all at once.
void send_result(Builder& builder, const std::vector<GridPeer*>& team, size_t own_position,
                 Extent extent, Gate gate);

// Knows which bytes belong to each seat, and plans the two stages that cross rows.
class Columns {
 public:
  Columns(const Planning& planning, const std::vector<Row>& rows, int pieces_in_slot = 1);

  Seat own_seat() const { return own_; }
  const Row& own_row() const { return rows_[own_.row]; }
  Split blocks_of(const Slice& slice, int row) const {
    return {slice.extent, *blocks_in_row_[row], slice.phase, builder_.slot_bytes()};
  }
  int ranks_of(int member) const { return static_cast<int>(roster_.ranks_of(member).size()); }

  // Of a row's sum, which with one row is already the result.
  unsigned widening_of_partials() const { return rows_.size() > 1 ? widening_ : 0; }

  // Before reduce(). Other rows may then be ahead by so many bytes of the tensor in each lane.
  void make_room_for(uint64_t bytes, uint64_t slices);

  Place place_for_partial(Extent block);

  // Returns one gate for the result of the whole block. With one for each piece, every host of the
  // row would need a range for each.
  Gate reduce(const Slice& slice, Extent block, const Term& of_row);

 private:
  GridPeer& owner_in(int row, const Slice& slice, uint64_t offset);
  uint32_t skew_at(const Slice& slice, uint64_t offset) const;
  Extent stretch_at(const Slice& slice, uint64_t offset) const;
  Gate note_result(Extent block, Extent piece, Gate result);
  Gate reduce_own_piece(const Slice& slice, Extent piece, const Term& partial);

  const Roster& roster_;
  Builder& builder_;
  uint64_t tensor_bytes_;
  const std::vector<Row>& rows_;
  unsigned widening_;
  int least_piece_;  // In bytes.
  Inlet own_partials_;
  Inlet own_results_;
  Inlet own_slots_;  // Of results, where pieces are shorter than slots.
  std::set<Marks> kinds_of_row_;
  std::vector<const Marks*> blocks_in_row_;
  std::vector<int> ranks_in_row_;
  Marks pieces_;  // By row.
  Seat own_;
  std::map<int, GridPeer> peers_;      // By member.
  std::vector<Collector> collectors_;  // By lane.
};

}  // namespace weft
