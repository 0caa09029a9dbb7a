#include "core/collective/columns.h"

#include <algorithm>
#include <utility>

namespace weft {

std::vector<Slice> cut_into_slices(Builder& builder, const EpochPlan& epoch) {
  // A slow host receives nothing until every lane is that far ahead, so many lanes go less far.
  constexpr int kAheadInAllLanes = 8;
  const int ahead =
      std::min(Slice::kInputsAhead, static_cast<int>(divide_up(kAheadInAllLanes, builder.lanes())));
  std::vector<Slice> slices;
  for (uint64_t start = epoch.start; start < epoch.end; start += epoch.grid.slice_bytes) {
    const Extent extent{start, std::min(epoch.grid.slice_bytes, epoch.end - start)};
    const auto number = static_cast<int>(builder.stripes().ends.size());
    slices.push_back({extent, builder.add_stripe_until(extent.end()), number / builder.lanes(),
                      golden_fraction(number), ahead});
  }
  return slices;
}

GridPeer GridPeer::with(HostId host, Builder& builder, Phases phases) {
  return {builder.outlet_to(host), builder.outlet_to(host),
          builder.inlet_from(host, phases.operands), builder.inlet_from(host, phases.results)};
}

Gate GridPeer::hand_over(Builder& builder, Extent extent, const Term& operand, unsigned widening) {
  builder.add(operands_out, range_sending(operand, extent.length, widening), extent.offset);
  return builder.add(results_in, receiving_result(extent), extent.offset);
}

void send_result(Builder& builder, const std::vector<GridPeer*>& team, size_t own_position,
                 Extent extent, Gate gate) {
  for (size_t shift = 1; shift < team.size(); ++shift) {
    builder.add(team[(own_position + shift) % team.size()]->results_out,
                sending_result(extent, gate), extent.offset);
  }
}

Columns::Columns(const Planning& planning, const std::vector<Row>& rows, int pieces_in_slot)
    : roster_(planning.roster),
      builder_(planning.builder),
      tensor_bytes_(planning.bytes),
      rows_(rows),
      widening_(widening_for_rows(planning.collective)),
      least_piece_(builder_.slot_bytes() / pieces_in_slot),
      own_partials_(builder_.local_work()),
      own_results_(builder_.local_work()) {
  if (pieces_in_slot > 1) own_slots_ = builder_.local_work();
  const int self = roster_.member_at(planning.self);
  std::vector<int> shares_of_columns;
  for (const Row& row : rows_) {
    blocks_in_row_.push_back(&*kinds_of_row_.insert(marks_of(row.shares)).first);
    shares_of_columns.push_back(row.share_of_columns);
    int& ranks = ranks_in_row_.emplace_back();
    for (const int& member : row.members) {
      ranks += ranks_of(member);
      if (member != self) continue;
      own_ = {static_cast<int>(&row - rows_.data()),
              static_cast<int>(&member - row.members.data())};
    }
  }
  pieces_ = marks_of(shares_of_columns);
}

void Columns::make_room_for(uint64_t bytes, uint64_t slices) {
  // A piece is at least a slot, which may be far more than an even share of the block.
  const uint64_t own_pieces = bytes * own_row().share_of_columns / pieces_.back() *
                              own_row().shares[own_.position] / blocks_in_row_[own_.row]->back();
  const uint64_t ring =
      std::min<uint64_t>(bytes / rows_.size(), own_pieces + slices * builder_.slot_bytes());
  for (int lane = 0; lane < builder_.lanes(); ++lane) {
    collectors_.emplace_back(builder_, tensor_bytes_, ring, widening_);
  }
}

// A row's partial can wait where the result will go, which cannot come until it has been saved.
Place Columns::place_for_partial(Extent block) {
  if (rows_.size() == 1) return output_at(block.offset);
  return widening_ == 0 ? output_at(block.offset, 0)
                        : builder_.allocate_scratch(block.length, widening_);
}

Gate Columns::reduce(const Slice& slice, Extent block, const Term& of_row) {
  if (rows_.size() == 1) return of_row.gate;
  builder_.set_turn(slice.turn_of_columns);
  Gate whole;
  for (uint64_t at = block.offset; at < block.end();) {
    const Extent stretch = stretch_at(slice, at);
    const Split pieces(stretch, pieces_, slice.phase + skew_at(slice, at), least_piece_);
    while (at < stretch.end()) {
      const int row = pieces.part_at(at);
      const Extent piece = pieces.part(row);
      const Term partial = of_row + (at - block.offset);
      const Gate result =
          row == own_.row ? reduce_own_piece(slice, piece, partial)
                          : owner_in(row, slice, at).hand_over(builder_, piece, partial, widening_);
      const Gate passed = note_result(block, piece, result);
      if (whole.is_open()) whole = passed;
      at = piece.end();
    }
  }
  return whole;
}

// Returns the gate of the first slot of the block that this piece completes, or an open one.
Gate Columns::note_result(Extent block, Extent piece, Gate result) {
  const Gate noted =
      builder_.add(own_results_, Range{.length = piece.length, .gates = {result}}, piece.offset);
  const uint64_t slot = builder_.slot_bytes();
  if (std::cmp_equal(least_piece_, slot)) return noted;

  // Each piece has taken whole slots of that stream, so another must keep step with the block.
  const Gate last = noted + (piece.length - 1) / slot * slot;
  Gate first;
  for (uint64_t at = piece.offset - (piece.offset - block.offset) % slot; at < piece.end();
       at += slot) {
    const uint64_t length = std::min(slot, block.end() - at);
    if (at + length > piece.end()) break;
    const Gate gate = builder_.add(own_slots_, Range{.length = length, .gates = {last}}, at);
    if (first.is_open()) first = gate;
  }
  return first;
}

GridPeer& Columns::owner_in(int row, const Slice& slice, uint64_t offset) {
  const int member = rows_[row].members[blocks_of(slice, row).part_at(offset)];
  const auto [entry, is_new] = peers_.try_emplace(member);
  if (is_new) entry->second = GridPeer::with(roster_.hosts()[member], builder_, kPhasesOfColumn);
  return entry->second;
}

// Columns differ in phase, or the few pieces of a short block would all go to the same rows. So do
// the stretches of one block.
uint32_t Columns::skew_at(const Slice& slice, uint64_t offset) const {
  const Split blocks = blocks_of(slice, 0);
  const uint64_t block = blocks.part(blocks.part_at(offset)).offset;
  const double of_column = 0x1p32 * static_cast<double>(block - slice.extent.offset) /
                           static_cast<double>(slice.extent.length);
  return static_cast<uint32_t>(of_column) +
         golden_fraction((offset - block) / builder_.slot_bytes());
}

// Rows with different shares cut a slice differently. This is as far as all keep their owners.
Extent Columns::stretch_at(const Slice& slice, uint64_t offset) const {
  uint64_t end = slice.extent.end();
  for (const Marks& marks : kinds_of_row_) {
    const Split blocks(slice.extent, marks, slice.phase, builder_.slot_bytes());
    end = std::min(end, blocks.part(blocks.part_at(offset)).end());
  }
  return {offset, end - offset};
}

Gate Columns::reduce_own_piece(const Slice& slice, Extent piece, const Term& partial) {
  std::vector<GridPeer*> column;
  std::vector<Collector::Operand> operands;
  for (int row = 0; row < std::ssize(rows_); ++row) {
    column.push_back(&owner_in(row, slice, piece.offset));
    operands.push_back(Collector::Operand{ranks_in_row_[row], &column.back()->operands_in});
  }
  // It lands like the others, since the result is about to take its place.
  operands[own_.row] = {ranks_in_row_[own_.row], &own_partials_, partial.place, partial.gate};
  const Gate gate = collectors_[slice.lane].reduce(piece, operands, output_at(piece.offset));
  send_result(builder_, column, own_.row, piece, gate);
  return gate;
}

}  // namespace weft
