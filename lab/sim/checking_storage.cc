#include "lab/sim/checking_storage.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <cstring>
#include <utility>

#include "core/base/random.h"
#include "core/collective/slicing.h"

namespace weft::sim {
namespace {

constexpr uint64_t kRankStride = uint64_t{1} << 48;

// Terms that are each rounded n times give a sum whose RMS error is the square root of n times that
// of one rounding. So `auto` may round 16-bit floats four times, and a named algorithm as often as
// a balanced tree does.
int most_roundings(const Task& task) {
  const Collective& call = task.collective;
  const bool is_sum = call.reduction == Reduction::kSum || call.reduction == Reduction::kAverage;
  if (size_of(call.element) != 2 || !is_sum) return INT_MAX;
  if (chooses_by_size(call.algorithm)) return 4;
  return std::max<int>(4, std::bit_width(task.roster->ranks() - 1u));
}

Provenance rounded_if(bool rounds, Provenance sum) {
  return rounds ? sum.rounded() : sum;
}

}  // namespace

CheckingStorage::CheckingStorage(const Task& task, HostId host, int slot_bytes)
    : task_(task),
      slot_bytes_(slot_bytes),
      local_ranks_(task.roster->ranks_of(task.roster->member_at(host))) {
  for (const int rank : local_ranks_) local_signature_ += signature_of(rank);
  // A barrier reduces a token that nobody has written, since nobody uses its value.
  if (task.collective.kind == CollectiveKind::kBarrier) {
    memory_.assign(address_of(Place{.buffer = Buffer::kScratch}), kTokenBytes, {}, with_cursor_);
  }
}

Storage& CheckingStorage::attach(const Schedule& schedule, size_t shared_epochs) {
  const auto slot_bytes = static_cast<int>(slot_bytes_);
  // The streams that an earlier daemon added will be added again.
  incoming_.resize(std::max(schedule.incoming.size(), schedule.is_growing ? incoming_.size() : 0));
  for (Incoming& incoming : incoming_) incoming.unsaved.clear();
  write_cursors_.resize(incoming_.size() * local_ranks_.size());
  stream_of_range_.clear();
  for (int index = 0; index < std::ssize(schedule.incoming); ++index) {
    const Stream& stream = schedule.incoming[index];
    Incoming& incoming = incoming_[index];
    incoming.length = stream.length(slot_bytes);
    if (!stream.grows) {
      incoming.saved = std::min(incoming.saved, stream.most_kept(shared_epochs, slot_bytes));
    }
    if (!stream.ranges.empty()) stream_of_range_.push_back(index);
  }
  const auto first_range_of = [&](int index) { return schedule.incoming[index].ranges.data(); };
  std::ranges::sort(stream_of_range_, {}, first_range_of);
  first_ranges_.resize(stream_of_range_.size());
  std::ranges::transform(stream_of_range_, first_ranges_.begin(), first_range_of);
  records_.resize(schedule.record_bytes);
  mixed_.clear();
  mixed_unsaved_ = 0;
  return *this;
}

void CheckingStorage::follow_growth(int index, const Stream& stream) {
  if (index >= std::ssize(incoming_)) {
    incoming_.resize(index + 1);
    write_cursors_.resize(incoming_.size() * local_ranks_.size());
  }
  incoming_[index].length = stream.length(static_cast<int>(slot_bytes_));
  if (stream.ranges.empty()) return;
  if (const auto old = std::ranges::find(stream_of_range_, index); old != stream_of_range_.end()) {
    first_ranges_.erase(first_ranges_.begin() + (old - stream_of_range_.begin()));
    stream_of_range_.erase(old);
  }
  const auto next = std::ranges::upper_bound(first_ranges_, stream.ranges.data());
  stream_of_range_.insert(stream_of_range_.begin() + (next - first_ranges_.begin()), index);
  first_ranges_.insert(next, stream.ranges.data());
}

uint64_t CheckingStorage::signature_of(int rank) const {
  return mix(task_.data_seed, rank) | 1;
}

// Addresses count bytes of the tensor, so each width has its own.
uint64_t CheckingStorage::address_of(Place place) const {
  const uint64_t rank = place.rank == Place::kEveryRank ? 0 : place.rank;
  return static_cast<uint64_t>(place.buffer) << 62 | uint64_t{place.widening} << 60 |
         rank * kRankStride | place.offset >> place.widening;
}

void CheckingStorage::complain(const char* what, uint64_t offset) {
  if (!flaw_) flaw_ = fmt::format("{}, at offset {}", what, offset);
}

CheckingStorage::Piece CheckingStorage::first_piece(Place place, uint64_t length,
                                                    ProvenanceMap::Cursor& cursor) {
  if (place.buffer == Buffer::kInput) {
    const bool is_all = place.rank == Place::kEveryRank || local_ranks_.size() == 1;
    const uint64_t signature = is_all ? local_signature_ : signature_of(local_ranks_[place.rank]);
    const Provenance input = Provenance::of(signature, place.offset);
    return {is_all && local_ranks_.size() > 1 ? input.rounded() : input, length};
  }
  const uint64_t address = address_of(place);
  const ProvenanceMap::Run* run = memory_.find(address, cursor);
  if (run == nullptr) {
    complain("bytes were read before they were there", place.offset);
    return {{}, length};
  }
  return {run->at(address), std::min(length, run->end - address)};
}

CheckingStorage::Pieces CheckingStorage::pieces_of(Place place, uint64_t length) {
  Pieces pieces;
  for (uint64_t at = 0; at < length;) {
    const Piece piece = first_piece(place + at, length - at, from_cursor_);
    if (at > 0 && pieces.back().provenance + pieces.back().length == piece.provenance) {
      pieces.back().length += piece.length;
    } else {
      pieces.push_back(piece);
    }
    at += piece.length;
  }
  return pieces;
}

Payload CheckingStorage::read(const Range& range, uint64_t at, int length) {
  // Scratch that no stream has written is read only for a token, whose value nobody uses.
  if (range.from.buffer == Buffer::kScratch && range.gates[0].is_open() &&
      range.length == kTokenBytes) {
    return Payload::stand_in(Provenance().word());
  }
  if (range.from.is_none()) return {};
  if (is_record(range.from)) {
    return Payload::copy_of(records().subspan(range.from.offset + at, length));
  }
  const Place from = range.from + range.in_tensor(at, slot_bytes_);
  const uint64_t bytes = range.in_tensor(length, slot_bytes_);
  const Piece piece = first_piece(from, bytes, from_cursor_);
  if (piece.length == bytes) {
    const bool is_wide_input = from.buffer == Buffer::kInput && range.widening > 0;
    return Payload::stand_in(
        (is_wide_input ? piece.provenance.with_roundings(0) : piece.provenance).word());
  }
  const Pieces pieces = pieces_of(from, bytes);
  return Payload::copy_of(std::as_bytes(std::span(pieces)));
}

// Each slot of a term has landed in one packet, from one place.
Payload CheckingStorage::combine(const Range& range, const Terms& terms, uint64_t at, int length) {
  const uint64_t bytes = range.in_tensor(length, slot_bytes_);
  std::optional<Provenance> sum;
  for (const Term& term : terms) {
    ProvenanceMap::Cursor& cursor =
        term.gate.is_open() ? with_cursor_ : incoming_[term.gate.stream].read_cursor;
    const Piece piece = first_piece(term.place + range.in_tensor(at, slot_bytes_), bytes, cursor);
    if (piece.length != bytes) complain("a term has bytes of several origins", term.place.offset);
    sum = sum ? sum->reduced_with(piece.provenance) : piece.provenance;
  }
  return Payload::stand_in(rounded_if(range.widening == 0, sum.value()).word());
}

CheckingStorage::Pieces CheckingStorage::reduced(const Pieces& arrived, Place with, bool rounds) {
  Pieces sums;
  for (Piece piece : arrived) {
    for (const Piece& other : pieces_of(with, piece.length)) {
      sums.push_back(
          {rounded_if(rounds, piece.provenance.reduced_with(other.provenance)), other.length});
      piece.provenance = piece.provenance + other.length;
    }
    with = with + piece.length;
  }
  return sums;
}

CheckingStorage::Slot* CheckingStorage::claim_slot(const Range& range, uint64_t at) {
  const auto after = std::ranges::upper_bound(first_ranges_, &range);
  Incoming& incoming = incoming_[stream_of_range_.at(after - first_ranges_.begin() - 1)];
  const uint64_t offset = range.start + at;
  if (offset >= incoming.saved) {
    const uint64_t index = (offset - incoming.saved) / slot_bytes_;
    while (incoming.unsaved.size() <= index) incoming.unsaved.push({});
    if (incoming.unsaved[index].length == 0) return &incoming.unsaved[index];
  }
  complain("a slot was written twice", offset);
  return nullptr;
}

void CheckingStorage::write(const Range& range, uint64_t at, int length, const Payload& payload) {
  if (at >= range.length ||
      std::cmp_not_equal(length, std::min<uint64_t>(slot_bytes_, range.length - at))) {
    complain("a write does not fit its slot", range.start + at);
    return;
  }
  Slot* slot = claim_slot(range, at);
  if (slot == nullptr) return;
  const uint64_t bytes = range.in_tensor(length, slot_bytes_);
  const Place with = range.with + range.in_tensor(at, slot_bytes_);
  const bool rounds = range.to.widening == 0;
  *slot = {address_of(range.to + range.in_tensor(at, slot_bytes_)),
           Provenance::from_word(payload.word()), static_cast<uint32_t>(bytes)};
  if (range.to.is_none()) slot->ranks = 0;
  if (range.to.buffer == Buffer::kOutput && range.to.rank == Place::kEveryRank) {
    slot->ranks = static_cast<uint16_t>(local_ranks_.size());
  }

  if (is_record(range.to)) {
    std::memcpy(&records_[range.to.offset + at], payload.data(), length);
    slot->ranks = 0;
    return;
  }

  Pieces pieces;
  if (payload.is_borrowed()) {
    if (range.with.is_none()) return;
    const Piece other = first_piece(with, bytes, with_cursor_);
    if (other.length == bytes) {
      slot->provenance = rounded_if(rounds, slot->provenance.reduced_with(other.provenance));
      return;
    }
    pieces.push_back({slot->provenance, bytes});
  } else {
    for (uint64_t covered = 0; covered < bytes; covered += pieces.back().length) {
      const std::byte* next = payload.data() + pieces.size() * sizeof(Piece);
      std::memcpy(&pieces.emplace_back(), next, sizeof(Piece));
    }
  }
  slot->is_mixed = true;
  slot->provenance = Provenance::from_word(mixed_.size());
  mixed_.push_back(range.with.is_none() ? pieces : reduced(pieces, with, rounds));
  ++mixed_unsaved_;
}

void CheckingStorage::commit(const Slot& slot, int stream) {
  const Piece whole{slot.provenance, slot.length};
  const std::span<const Piece> pieces =
      slot.is_mixed ? std::span<const Piece>(mixed_[slot.provenance.word()]) : std::span(&whole, 1);
  for (int rank = 0; rank < slot.ranks; ++rank) {
    uint64_t address = slot.address + rank * kRankStride;
    for (const Piece& piece : pieces) {
      memory_.assign(address, piece.length, piece.provenance,
                     write_cursors_[stream * local_ranks_.size() + rank]);
      address += piece.length;
    }
  }
  if (slot.is_mixed && --mixed_unsaved_ == 0) mixed_.clear();
}

void CheckingStorage::save(int stream, uint64_t offset) {
  Incoming& incoming = incoming_[stream];
  if (offset < incoming.saved) complain("a stream's progress went back", offset);
  for (; incoming.saved < offset; incoming.saved += slot_bytes_) {
    const Slot slot = incoming.unsaved.empty() ? Slot{} : incoming.unsaved.pop();
    if (slot.length == 0) {
      complain("a stream was saved past a gap", incoming.saved);
    } else {
      commit(slot, stream);
    }
  }
}

std::optional<std::string> CheckingStorage::find_flaw() const {
  if (flaw_) return flaw_;
  for (const Incoming& incoming : incoming_) {
    if (incoming.saved == incoming.length) continue;
    return fmt::format("a stream ended at {} of {} bytes", incoming.saved, incoming.length);
  }
  for (uint64_t local = 0; local < local_ranks_.size(); ++local) {
    if (auto flaw = find_flaw_in_output(local)) return flaw;
  }
  return std::nullopt;
}

std::optional<std::string> CheckingStorage::find_flaw_in_output(uint64_t local) const {
  ProvenanceMap::Cursor cursor;
  for (const Expectation& part : expected_output(task_, local_ranks_[local])) {
    uint64_t signature = 0;
    if (part.source_rank != Expectation::kSumOfAll) {
      signature = signature_of(part.source_rank);
    } else {
      for (int rank = 0; rank < task_.roster->ranks(); ++rank) signature += signature_of(rank);
    }
    const uint64_t first =
        address_of(Place{.rank = local, .buffer = Buffer::kOutput} + part.offset);
    for (uint64_t at = 0; at < part.length;) {
      const ProvenanceMap::Run* run = memory_.find(first + at, cursor);
      if (run == nullptr) return fmt::format("output byte {} was never written", part.offset + at);
      const Provenance found = run->at(first + at);
      if (found.with_roundings(0) != Provenance::of(signature, part.source_offset + at)) {
        return fmt::format("output byte {} has the wrong contributions", part.offset + at);
      }
      if (found.roundings() > most_roundings(task_)) {
        return fmt::format("output byte {} has terms that were rounded more than {} times",
                           part.offset + at, most_roundings(task_));
      }
      at = run->end - first;
    }
  }
  return std::nullopt;
}

void CheckingStorage::prefetch(Prefetcher& /*prefetcher*/) const {
  fetch_ahead(this, sizeof(CheckingStorage));
  fetch_ahead(first_ranges_);
  fetch_ahead(stream_of_range_);
}

void CheckingStorage::prefetch_stream(Prefetcher& prefetcher, int incoming) const {
  if (incoming >= std::ssize(incoming_)) return;
  prefetcher.follow(incoming_[incoming]);
  prefetcher.follow(write_cursors_[incoming * local_ranks_.size()]);
}

}  // namespace weft::sim
