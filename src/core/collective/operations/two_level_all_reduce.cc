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
#include <map>
#include <set>
#include <vector>

#include "core/collective/collector.h"
#include "core/collective/grid.h"
#include "core/collective/operations/operations.h"
#include "core/collective/split.h"

namespace weft {
namespace {

// Inputs are sent this far ahead of results, so that links stay busy while columns work.
constexpr int kSlicesAhead = 3;

// A host may be this far ahead of the slowest in its row or column.
constexpr uint64_t kSlicesInScratch = 4;

struct Slice {
  Extent extent;
  int lane = 0;
  int number_in_lane = 0;
  uint32_t phase = 0;
};

// Lanes take whole slices in turn, so that each can reuse scratch of its own.
std::vector<Slice> cut_into_slices(Builder& builder, const EpochPlan& epoch) {
  std::vector<Slice> slices;
  for (uint64_t start = epoch.start; start < epoch.end; start += epoch.grid.slice_bytes) {
    const Extent extent{start, std::min(epoch.grid.slice_bytes, epoch.end - start)};
    const auto number = static_cast<int>(builder.stripes().ends.size());
    slices.push_back({extent, builder.add_stripe_until(extent.end()), number / builder.lanes(),
                      golden_fraction(number)});
  }
  return slices;
}

class TwoLevels {
 public:
  TwoLevels(const Planning& planning, const std::vector<Row>& rows)
      : planning_(planning),
        roster_(planning.roster),
        builder_(planning.builder),
        rows_(rows),
        widening_(widening_for_rows(planning.collective)),
        own_partials_(builder_.local_work()),
        own_results_(builder_.local_work()) {
    const int self = roster_.member_at(planning.self);
    std::vector<int> shares_of_columns;
    for (const Row& row : rows_) {
      blocks_in_row_.push_back(&*kinds_of_row_.insert(marks_of(row.shares)).first);
      shares_of_columns.push_back(row.share_of_columns);
      int& ranks = ranks_in_row_.emplace_back();
      for (const int& member : row.members) {
        ranks += ranks_of(member);
        if (member != self) continue;
        own_row_ = static_cast<int>(&row - rows_.data());
        own_position_ = static_cast<int>(&member - row.members.data());
      }
    }
    pieces_ = marks_of(shares_of_columns);
    for (const int member : row().members) row_peers_.push_back(&peer(member));
  }

  void plan(const std::vector<Slice>& slices) {
    if (!is_guest()) make_collectors(slices);
    for (const Slice& slice : slices) {
      const Split blocks = blocks_of(slice, own_row_);
      builder_.set_turn(1 + 2 * slice.number_in_lane);
      for (int shift = 1; shift <= row().owners(); ++shift) {
        const int owner = (own_position_ + shift) % row().owners();
        const Extent block = blocks.part(owner);
        if (owner != own_position_) {
          hand_over(*row_peers_[owner], block, input_at(block.offset), {},
                    input_widening(planning_));
        }
      }
      if (is_guest() || blocks.part(own_position_).length == 0) continue;
      plan_own_block(slice, blocks.part(own_position_));
    }
  }

 private:
  // The streams between this host and one other.
  struct Peer {
    Outlet operands_out;
    Outlet results_out;
    Inlet operands_in;
    Inlet results_in;
  };

  const Row& row() const { return rows_[own_row_]; }
  bool is_guest() const { return own_position_ >= row().owners(); }
  int row_count() const { return static_cast<int>(rows_.size()); }
  int ranks_of(int member) const { return static_cast<int>(roster_.ranks_of(member).size()); }

  Split blocks_of(const Slice& slice, int row) const {
    return {slice.extent, *blocks_in_row_[row], slice.phase, builder_.slot_bytes()};
  }

  Peer& peer(int member) {
    const auto [entry, is_new] = peers_.try_emplace(member);
    if (const HostId host = roster_.hosts()[member]; is_new) {
      const bool is_in_row = std::ranges::count(row().members, member) > 0;
      entry->second = {
          builder_.outlet_to(host), builder_.outlet_to(host),
          builder_.inlet_from(host, is_in_row ? "a row's operands" : "a column's operands"),
          builder_.inlet_from(host, is_in_row ? "a row's results" : "a column's results")};
    }
    return entry->second;
  }

  Peer& owner_in(int row, const Slice& slice, uint64_t offset) {
    return peer(rows_[row].members[blocks_of(slice, row).part_at(offset)]);
  }

  void make_collectors(const std::vector<Slice>& slices) {
    const Extent first = slices.front().extent;
    const uint64_t scratch =
        std::min<uint64_t>(kSlicesInScratch * first.length,
                           divide_up(planning_.bytes - first.offset, builder_.lanes()));
    const uint64_t row_ring = scratch / (row().members.size() - 1);
    // A piece is at least a slot, which may be far more than an even share of the block.
    const uint64_t own_pieces = scratch * row().share_of_columns / pieces_.back() *
                                row().shares[own_position_] / blocks_in_row_[own_row_]->back();
    const uint64_t column_ring = std::min<uint64_t>(
        scratch / rows_.size(), own_pieces + kSlicesInScratch * builder_.slot_bytes());
    for (int lane = 0; lane < builder_.lanes(); ++lane) {
      of_row_.emplace_back(builder_, planning_.bytes, row_ring, input_widening(planning_));
      of_column_.emplace_back(builder_, planning_.bytes, column_ring, widening_);
    }
  }

  // Has `owner` reduce an extent. Returns the gate of the result.
  Gate hand_over(Peer& owner, Extent extent, Place from, Gate gate, unsigned widening) {
    builder_.add(owner.operands_out, range_sending({from, gate}, extent.length, widening),
                 extent.offset);
    return builder_.add(owner.results_in,
                        Range{.length = extent.length, .to = output_at(extent.offset)},
                        extent.offset);
  }

  // Everybody begins with its next neighbour, so that no host hears from all at once.
  void send_result(const std::vector<Peer*>& team, size_t own_position, Extent extent, Gate gate) {
    for (size_t shift = 1; shift < team.size(); ++shift) {
      builder_.add(
          team[(own_position + shift) % team.size()]->results_out,
          Range{.length = extent.length, .from = output_at(extent.offset), .gates = {gate}},
          extent.offset);
    }
  }

  void plan_own_block(const Slice& slice, Extent block) {
    std::vector<Collector::Operand> operands;
    operands.reserve(row_peers_.size());
    for (const int member : row().members) {
      operands.push_back(
          Collector::Operand{ranks_of(member), &row_peers_[operands.size()]->operands_in});
    }
    operands[own_position_].inlet = nullptr;
    operands[own_position_].place = input_at(block.offset);

    // A row's partial can wait where the result will go, which cannot come until it has been saved.
    const Place to = row_count() == 1 ? output_at(block.offset)
                     : widening_ == 0 ? output_at(block.offset, 0)
                                      : builder_.allocate_scratch(block.length, widening_);
    Gate gate = of_row_[slice.lane].reduce(block, operands, to);
    builder_.set_turn(0);  // Columns carry few bytes, and whole rows wait for them.
    if (row_count() > 1) gate = reduce_in_columns(slice, block, {to, gate});
    builder_.set_turn(2 + 2 * (slice.number_in_lane + kSlicesAhead));
    send_result(row_peers_, own_position_, block, gate);
  }

  // Returns one gate for the result of the whole block. With one for each piece, every host of the
  // row would need a range for each.
  Gate reduce_in_columns(const Slice& slice, Extent block, const Term& of_row) {
    Gate whole;
    for (uint64_t at = block.offset; at < block.end();) {
      const Extent stretch = stretch_at(slice, at);
      const Split pieces(stretch, pieces_, slice.phase + skew_at(slice, at), builder_.slot_bytes());
      while (at < stretch.end()) {
        const int row = pieces.part_at(at);
        const Extent piece = pieces.part(row);
        const Term partial = of_row + (at - block.offset);
        const Gate result = row == own_row_ ? reduce_own_piece(slice, piece, partial)
                                            : hand_over(owner_in(row, slice, at), piece,
                                                        partial.place, partial.gate, widening_);
        const Gate passed =
            builder_.add(own_results_, Range{.length = piece.length, .gates = {result}}, at);
        if (at == block.offset) whole = passed;
        at = piece.end();
      }
    }
    return whole;
  }

  // Columns differ in phase, or the few pieces of a short block would all go to the same rows. So
  // do the stretches of one block.
  uint32_t skew_at(const Slice& slice, uint64_t offset) const {
    const Split blocks = blocks_of(slice, 0);
    const uint64_t block = blocks.part(blocks.part_at(offset)).offset;
    const double of_column = 0x1p32 * static_cast<double>(block - slice.extent.offset) /
                             static_cast<double>(slice.extent.length);
    return static_cast<uint32_t>(of_column) +
           golden_fraction((offset - block) / builder_.slot_bytes());
  }

  // Rows with different shares cut a slice differently. This is as far as all keep their owners.
  Extent stretch_at(const Slice& slice, uint64_t offset) const {
    uint64_t end = slice.extent.end();
    for (const Marks& marks : kinds_of_row_) {
      const Split blocks(slice.extent, marks, slice.phase, builder_.slot_bytes());
      end = std::min(end, blocks.part(blocks.part_at(offset)).end());
    }
    return {offset, end - offset};
  }

  Gate reduce_own_piece(const Slice& slice, Extent piece, const Term& partial) {
    std::vector<Peer*> column;
    std::vector<Collector::Operand> operands;
    for (int row = 0; row < row_count(); ++row) {
      column.push_back(&owner_in(row, slice, piece.offset));
      operands.push_back(Collector::Operand{ranks_in_row_[row], &column.back()->operands_in});
    }
    // It lands like the others, since the result is about to take its place.
    operands[own_row_] = {ranks_in_row_[own_row_], &own_partials_, partial.place, partial.gate};
    const Gate gate = of_column_[slice.lane].reduce(piece, operands, output_at(piece.offset));
    send_result(column, own_row_, piece, gate);
    return gate;
  }

  const Planning& planning_;
  const Roster& roster_;
  Builder& builder_;
  const std::vector<Row>& rows_;
  unsigned widening_;  // Of a row's partial.
  Inlet own_partials_;
  Inlet own_results_;
  std::set<Marks> kinds_of_row_;
  std::vector<const Marks*> blocks_in_row_;
  std::vector<int> ranks_in_row_;
  Marks pieces_;  // By row.
  int own_row_ = 0;
  int own_position_ = 0;
  std::map<int, Peer> peers_;      // By member.
  std::vector<Peer*> row_peers_;   // By position.
  std::vector<Collector> of_row_;  // By lane.
  std::vector<Collector> of_column_;
};

}  // namespace

void plan_two_levels(const Planning& planning, const Relief& relief) {
  const Load load{planning.bytes, widening_for_rows(planning.collective), planning.builder.lanes()};
  const std::vector<EpochPlan> epochs = planning.chooser.choose(
      [&](const Costs& costs) { return plan_epochs(planning.roster, relief, load, costs); });
  for (const EpochPlan& epoch : epochs) {
    if (epoch.start == epoch.end) continue;
    planning.builder.advance_to_epoch(&epoch - epochs.data());
    TwoLevels(planning, epoch.grid.rows).plan(cut_into_slices(planning.builder, epoch));
  }
  planning.builder.expect_incast();
}

}  // namespace weft
