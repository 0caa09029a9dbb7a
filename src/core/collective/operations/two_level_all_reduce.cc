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

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "core/collective/collector.h"
#include "core/collective/grid.h"
#include "core/collective/operations/operations.h"

namespace weft {
namespace {

// Inputs are sent this far ahead of results, so that links stay busy while columns work.
constexpr int kSlicesAhead = 3;

// A host may be this far ahead of the slowest in its row or column.
constexpr uint64_t kSlicesInScratch = 4;

// Cuts an extent into nearly equal parts of whole slots. Which parts get the odd slots depends on
// the `phase`, a fraction of 2^32, so that they even out over the slices.
class Split {
 public:
  Split(Extent whole, int parts, uint32_t phase, int slot_bytes)
      : whole_(whole),
        parts_(parts),
        slot_bytes_(slot_bytes),
        slots_(divide_up(whole.length, slot_bytes)),
        bias_(phase * parts_ >> 32) {}

  Extent part(int index) const { return {start_of(index), start_of(index + 1) - start_of(index)}; }

  int part_at(uint64_t offset) const {
    const uint64_t slot = (offset - whole_.offset) / slot_bytes_;
    return static_cast<int>(((slot + 1) * parts_ - bias_ - 1) / slots_);
  }

 private:
  uint64_t start_of(int index) const {
    return whole_.offset + std::min(whole_.length, (slots_ * index + bias_) / parts_ * slot_bytes_);
  }

  Extent whole_;
  uint64_t parts_;
  uint64_t slot_bytes_;
  uint64_t slots_;
  uint64_t bias_;
};

struct Slice {
  Extent extent;
  int lane = 0;
  int number_in_lane = 0;
  uint32_t phase = 0;
};

// Lanes take whole slices in turn, so that each can reuse scratch of its own.
std::vector<Slice> cut_into_slices(const Planning& planning, const Grid& grid) {
  constexpr uint32_t kGoldenRatio = 0x9e3779b9;
  Builder& builder = planning.builder;
  const int lanes = builder.lanes();
  const uint64_t length =
      round_up(divide_up(planning.bytes, round_up(grid.slices, lanes)), builder.slot_bytes());
  builder.set_stripe_bytes(length);
  std::vector<Slice> slices;
  for (uint64_t start = 0; start < planning.bytes; start += length) {
    const auto number = static_cast<int>(slices.size());
    slices.push_back({{start, std::min(length, planning.bytes - start)},
                      number % lanes,
                      number / lanes,
                      number * kGoldenRatio});
  }
  return slices;
}

class TwoLevels {
 public:
  TwoLevels(const Planning& planning, std::vector<Row> rows)
      : planning_(planning),
        roster_(planning.roster),
        builder_(planning.builder),
        rows_(std::move(rows)),
        widening_(widening_for_rows(planning.collective)),
        own_partials_(builder_.local_work()),
        own_results_(builder_.local_work()) {
    const int self = roster_.member_at(planning.self);
    for (const Row& row : rows_) {
      widths_.insert(row.owners);
      if (row.takes_pieces) takers_.push_back(static_cast<int>(ranks_in_row_.size()));
      int& ranks = ranks_in_row_.emplace_back();
      for (const int& member : row.members) {
        ranks += ranks_of(member);
        if (member != self) continue;
        own_row_ = static_cast<int>(&row - rows_.data());
        own_position_ = static_cast<int>(&member - row.members.data());
      }
    }
    for (const int member : row().members) row_peers_.push_back(&peer(member));
  }

  void plan(const std::vector<Slice>& slices) {
    if (!is_guest()) make_collectors(slices);
    for (const Slice& slice : slices) {
      const Split blocks = blocks_of(slice, row().owners);
      builder_.set_turn(1 + 2 * slice.number_in_lane);
      for (int shift = 1; shift <= row().owners; ++shift) {
        const int owner = (own_position_ + shift) % row().owners;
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
  bool is_guest() const { return own_position_ >= row().owners; }
  int row_count() const { return static_cast<int>(rows_.size()); }
  int ranks_of(int member) const { return static_cast<int>(roster_.ranks_of(member).size()); }

  Split blocks_of(const Slice& slice, int owners) const {
    return {slice.extent, owners, slice.phase, builder_.slot_bytes()};
  }

  Peer& peer(int member) {
    const auto [entry, is_new] = peers_.try_emplace(member);
    if (const HostId host = roster_.hosts()[member]; is_new) {
      entry->second = {builder_.outlet_to(host), builder_.outlet_to(host),
                       builder_.inlet_from(host), builder_.inlet_from(host)};
    }
    return entry->second;
  }

  Peer& owner_in(int row, const Slice& slice, uint64_t offset) {
    return peer(rows_[row].members[blocks_of(slice, rows_[row].owners).part_at(offset)]);
  }

  void make_collectors(const std::vector<Slice>& slices) {
    const uint64_t scratch = std::min<uint64_t>(kSlicesInScratch * slices.front().extent.length,
                                                divide_up(planning_.bytes, builder_.lanes()));
    const uint64_t row_ring = scratch / (row().members.size() - 1);
    // A piece is at least a slot, which may be far more than an even share of the block.
    const uint64_t column_ring =
        std::min<uint64_t>(scratch / rows_.size(), scratch / rows_.size() / row().owners +
                                                       kSlicesInScratch * builder_.slot_bytes());
    for (int lane = 0; lane < builder_.lanes(); ++lane) {
      of_row_.emplace_back(builder_, planning_.bytes, row_ring, input_widening(planning_));
      of_column_.emplace_back(builder_, planning_.bytes, column_ring, widening_);
    }
  }

  // Has `owner` reduce an extent. Returns the gate of the result.
  Gate hand_over(Peer& owner, Extent extent, Place from, Gate gate, unsigned widening) {
    builder_.add(owner.operands_out,
                 Range{.length = extent.length << widening,
                       .widening = widening,
                       .from = from,
                       .gates = {gate}},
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
      // Columns differ in phase, or the few pieces of a short block would all go to the same rows.
      const auto skew =
          static_cast<uint32_t>(0x1p32 * static_cast<double>(at - slice.extent.offset) /
                                static_cast<double>(slice.extent.length));
      const Split pieces(stretch, static_cast<int>(takers_.size()), slice.phase + skew,
                         builder_.slot_bytes());
      while (at < stretch.end()) {
        const int taker = pieces.part_at(at);
        const int row = takers_[taker];
        const Extent piece = pieces.part(taker);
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

  // Rows of different widths cut a slice differently. This is as far as all keep their owners.
  Extent stretch_at(const Slice& slice, uint64_t offset) const {
    uint64_t end = slice.extent.end();
    for (const int width : widths_) {
      const Split blocks = blocks_of(slice, width);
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
  std::vector<Row> rows_;
  unsigned widening_;  // Of a row's partial.
  Inlet own_partials_;
  Inlet own_results_;
  std::set<int> widths_;
  std::vector<int> ranks_in_row_;
  std::vector<int> takers_;  // The rows that take pieces.
  int own_row_ = 0;
  int own_position_ = 0;
  std::map<int, Peer> peers_;      // By member.
  std::vector<Peer*> row_peers_;   // By position.
  std::vector<Collector> of_row_;  // By lane.
  std::vector<Collector> of_column_;
};

}  // namespace

void plan_two_levels(const Planning& planning, const Relief& relief) {
  const Grid grid = planning.chooser.choose([&](const Costs& costs) {
    return Grid::best(planning.roster, relief.hosts, planning.bytes, costs,
                      widening_for_rows(planning.collective))
        .value();
  });
  TwoLevels levels(planning, seat(planning.roster, relief.hosts, grid));
  levels.plan(cut_into_slices(planning, grid));
  planning.builder.expect_incast();
}

}  // namespace weft
