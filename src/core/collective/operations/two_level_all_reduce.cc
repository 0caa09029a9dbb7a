// The all-reduce for all but small tensors. The hosts sit in the rows of a Grid, and the tensor
// goes through four stages, one slice behind another:
//
// 1. Each owner in a row takes one block of the slice from all the row's hosts, and reduces it.
// 2. Those who own the same bytes in each row are a column. Each takes a piece of these from all
//    the others, and reduces it.
// 3. It sends that piece of the result to its column.
// 4. Each owner sends its block of the result to its row.
//
// So an element is rounded once for a host's ranks, once in a row and once in a column, however
// many hosts there are. An owner carries under two tensors each way, and its part of the guests'. A
// guest carries one, and a row that is a rack puts under two on its uplinks.
//
// Each epoch of a relief has its own grid, streams and scratch. Nothing that is planned for a slice
// may depend on later ones, so that an epoch which is cut short can keep its progress.

#include <algorithm>
#include <vector>

#include "core/collective/columns.h"

namespace weft {
namespace {

// A host may be this far ahead of the slowest in its row or column.
constexpr uint64_t kSlicesInScratch = 4;

class TwoLevels {
 public:
  TwoLevels(const Planning& planning, const Grid& grid)
      : planning_(planning),
        builder_(planning.builder),
        columns_(planning, grid.rows, grid.pieces_in_slot),
        own_(columns_.own_seat()) {
    for (const int member : row().members) {
      peers_.push_back(GridPeer::with(planning.roster.hosts()[member], builder_, kPhasesOfRow));
    }
    for (GridPeer& peer : peers_) team_.push_back(&peer);
  }

  void plan(const std::vector<Slice>& slices) {
    if (!is_guest()) make_collectors(slices);
    for (const Slice& slice : slices) {
      const Split blocks = columns_.blocks_of(slice, own_.row);
      builder_.set_turn(slice.turn_of_inputs());
      for (int shift = 1; shift <= row().owners(); ++shift) {
        const int owner = (own_.position + shift) % row().owners();
        if (owner == own_.position) continue;
        const Extent block = blocks.part(owner);
        peers_[owner].hand_over(builder_, block, {input_at(block.offset)},
                                input_widening(planning_));
      }
      if (is_guest() || blocks.part(own_.position).length == 0) continue;
      plan_own_block(slice, blocks.part(own_.position));
    }
  }

 private:
  const Row& row() const { return columns_.own_row(); }
  bool is_guest() const { return own_.position >= row().owners(); }

  void make_collectors(const std::vector<Slice>& slices) {
    const Extent first = slices.front().extent;
    const uint64_t scratch =
        std::min<uint64_t>(kSlicesInScratch * first.length,
                           divide_up(planning_.bytes - first.offset, builder_.lanes()));
    for (int lane = 0; lane < builder_.lanes(); ++lane) {
      of_row_.emplace_back(builder_, planning_.bytes, scratch / (row().members.size() - 1),
                           input_widening(planning_));
    }
    columns_.make_room_for(scratch, kSlicesInScratch);
  }

  void plan_own_block(const Slice& slice, Extent block) {
    std::vector<Collector::Operand> operands;
    operands.reserve(peers_.size());
    for (const int member : row().members) {
      operands.push_back(
          Collector::Operand{columns_.ranks_of(member), &peers_[operands.size()].operands_in});
    }
    operands[own_.position].inlet = nullptr;
    operands[own_.position].place = input_at(block.offset);

    const Place to = columns_.place_for_partial(block);
    const Term partial{to, of_row_[slice.lane].reduce(block, operands, to)};
    const Gate result = columns_.reduce(slice, block, partial);
    builder_.set_turn(slice.turn_of_results());
    send_result(builder_, team_, own_.position, block, result);
  }

  const Planning& planning_;
  Builder& builder_;
  Columns columns_;
  Seat own_;
  std::vector<GridPeer> peers_;  // By position.
  std::vector<GridPeer*> team_;
  std::vector<Collector> of_row_;  // By lane.
};

}  // namespace

void plan_two_levels(const Planning& planning, const Relief& relief) {
  const Load load{planning.bytes, widening_for_rows(planning.collective), planning.builder.lanes()};
  const std::vector<EpochPlan> epochs = planning.chooser.choose(
      [&](const Costs& costs) { return plan_epochs(planning.roster, relief, load, costs); });
  for (const EpochPlan& epoch : epochs) {
    if (epoch.start == epoch.end) continue;
    planning.builder.advance_to_epoch(&epoch - epochs.data());
    TwoLevels(planning, epoch.grid).plan(cut_into_slices(planning.builder, epoch));
  }
  // A column that sends a packet or two from each host would only shrink the windows of the row.
  // Senders are still counted once they have data.
  if (epochs.back().grid.pieces_in_slot == 1) planning.builder.expect_incast();
}

}  // namespace weft
