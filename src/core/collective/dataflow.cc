#include "core/collective/dataflow.h"

#include <algorithm>
#include <iterator>

#include "core/base/check.h"

namespace weft {
namespace {

Place as_partial(Place place) {
  place.is_partial = true;
  return place;
}

}  // namespace

Dataflow::Piece Dataflow::Piece::part(uint64_t start, uint64_t end) const {
  const uint64_t skipped = start - extent.offset;
  return {{start, end - start}, place + skipped, gate + skipped};
}

void Dataflow::hold(Extent extent, Place place, Gate gate) {
  if (extent.length == 0) return;
  if (place.buffer == Buffer::kInput) place = as_partial(place);
  cut_at(extent.offset);
  cut_at(extent.end());
  const auto next =
      pieces_.erase(pieces_.lower_bound(extent.offset), pieces_.lower_bound(extent.end()));
  pieces_.emplace_hint(next, extent.offset, Piece{extent, place, gate});
}

void Dataflow::send(Outlet& outlet, const Extents& extents) {
  for (const Extent extent : extents) {
    for (const Piece& piece : pieces_of(extent)) {
      Range range = piece.place.buffer == Buffer::kOutput ? Range{.length = piece.extent.length}
                                                          : partial_range(piece.extent);
      range.from = piece.place;
      range.gates = {piece.gate};
      builder_.add(outlet, range, piece.extent.offset);
    }
  }
}

void Dataflow::receive_result(Inlet& inlet, const Extents& extents) {
  for (const Extent extent : extents) {
    const Place to = output_at(extent.offset);
    hold(extent, to, builder_.add(inlet, Range{.length = extent.length, .to = to}, extent.offset));
  }
}

void Dataflow::receive_and_reduce(Inlet& inlet, const Extents& extents, Outcome outcome) {
  uint64_t bytes = 0;
  for (const Extent extent : extents) {
    bytes += extent.length << options_.widening;
    if (outcome == Outcome::kResult) set_aside(extent);
  }

  for (const Extent extent : extents) {
    for (const Piece& own : pieces_of(extent)) {
      const Place to = place_for(own, outcome);
      if (own.gate.is_open() || bytes > options_.landing.bytes_) {
        reduce(inlet, Piece{own.extent, arriving_}, own, to);
      } else {
        reduce(local_work_for(inlet), land(inlet, own.extent), own, to);
      }
    }
  }
}

// By a balanced tree of pairs. A reduction of many terms at once would tell the transport that no
// host can finish before this one has made it (Operation::first_byte_held_back), and others can.
void Dataflow::receive_and_reduce_alike(std::span<Inlet> inlets, size_t before_own, Extent extent,
                                        Outcome outcome) {
  for (const Piece& own : pieces_of(extent)) {
    std::vector<Piece> operands;
    for (Inlet& inlet : inlets) operands.push_back(land(inlet, own.extent));
    operands.insert(operands.begin() + static_cast<ptrdiff_t>(before_own), own);
    for (size_t pair = 0; pair < inlets.size(); ++pair) {
      const bool is_result = pair + 1 == inlets.size() && outcome == Outcome::kResult;
      const Place to = is_result ? output_at(own.extent.offset) : scratch_for(own.extent);
      reduce(local_work_for(inlets[pair]), operands[2 * pair], operands[2 * pair + 1], to);
      operands.push_back(pieces_.at(own.extent.offset));
    }
  }
}

void Dataflow::set_aside(Extent extent) {
  Inlet local = builder_.local_work();
  for (const Piece& piece : pieces_of(extent)) {
    if (piece.place.buffer != Buffer::kOutput) continue;
    reduce(local, piece, Piece{}, scratch_for(piece.extent));
  }
}

Gate Dataflow::deliver(Inlet& local, Extent extent, Place to) {
  for (const Piece& piece : pieces_of(extent)) {
    reduce(local, piece, Piece{}, to + (piece.extent.offset - extent.offset));
  }
  return pieces_.at(extent.offset).gate;
}

std::vector<Dataflow::Piece> Dataflow::pieces_of(Extent extent) const {
  std::vector<Piece> found;
  for (uint64_t at = extent.offset; at < extent.end(); at = found.back().extent.end()) {
    const auto after = pieces_.upper_bound(at);
    WEFT_CHECK(after != pieces_.begin());
    const Piece& piece = std::prev(after)->second;
    WEFT_CHECK(at < piece.extent.end());
    found.push_back(piece.part(at, std::min(piece.extent.end(), extent.end())));
  }
  return found;
}

void Dataflow::cut_at(uint64_t offset) {
  const auto next = pieces_.lower_bound(offset);
  if (next == pieces_.begin()) return;
  Piece& piece = std::prev(next)->second;
  if (piece.extent.end() <= offset) return;
  pieces_.emplace_hint(next, offset, piece.part(offset, piece.extent.end()));
  piece.extent.length = offset - piece.extent.offset;
}

Range Dataflow::partial_range(Extent extent) const {
  return Range{.length = extent.length << options_.widening, .widening = options_.widening};
}

Place Dataflow::scratch_for(Extent extent) {
  return as_partial(builder_.allocate_scratch(extent.length, options_.widening));
}

Dataflow::Piece Dataflow::land(Inlet& inlet, Extent extent) {
  Range range = partial_range(extent);
  range.to = scratch_for(extent);
  return {extent, range.to, builder_.add(inlet, range, extent.offset)};
}

Inlet& Dataflow::local_work_for(const Inlet& inlet) {
  const auto [entry, is_new] = local_work_.try_emplace({inlet.peer, inlet.ordinal});
  if (is_new) entry->second = builder_.local_work();
  return entry->second;
}

Place Dataflow::place_for(const Piece& own, Outcome outcome) {
  if (outcome == Outcome::kResult) return output_at(own.extent.offset);
  if (options_.partials_in_output && options_.widening == 0 && own.place.buffer == Buffer::kInput) {
    Place place = as_partial(output_at(own.extent.offset, 0));
    place.guard_bits = guard_bits_kept_;
    return place;
  }
  return scratch_for(own.extent);
}

// A `first` with no place is what arrives, and a `second` with none makes this a copy.
void Dataflow::reduce(Inlet& inlet, const Piece& first, const Piece& second, Place to) {
  Range range = partial_range(first.extent);
  range.from = first.place;
  range.with = second.place;
  range.to = to;
  range.gates = {first.gate, second.gate};
  if (first.gate.is_open()) range.gates = {second.gate};
  hold(first.extent, to, builder_.add(inlet, range, first.extent.offset));
}

}  // namespace weft
