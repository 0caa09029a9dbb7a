#include "core/collective/staging_tracker.h"

#include <utility>

#include "core/collective/memory_storage.h"

namespace weft {

using enum StagingBoard::Input;

StagingTracker::StagingTracker(const Schedule& schedule, int slot_bytes,
                               std::span<const RankMemory> ranks, ResultCopies* copies)
    : slot_bytes_(slot_bytes), framed_input_of_(ranks.size(), -1) {
  for (uint64_t index = 0; index < ranks.size(); ++index) {
    for (const Staging& staging : ranks[index].staging) {
      track(ranks[index], index, staging, copies != nullptr && index > 0);
    }
  }
  if (copies != nullptr) {
    const size_t pieces = divide_up(copies->bytes(), copies->piece_bytes());
    tensors_.push_back({.buffer = Buffer::kOutput,
                        .bytes = copies->bytes(),
                        .slice_bytes = copies->piece_bytes(),
                        .uses_left = std::vector<std::atomic<uint64_t>>(pieces),
                        .is_reached = std::vector<std::atomic<bool>>(pieces),
                        .copies = copies});
  }
  if (schedule.is_growing) {
    expect_result(schedule);
    return;
  }
  for (const Stream& stream : schedule.incoming) incoming_.push_back(count_uses(stream));
  for (const Stream& stream : schedule.outgoing) outgoing_.push_back(count_uses(stream));
  for (Uses& uses : incoming_) want_ahead(uses);
  for (Uses& uses : outgoing_) want_ahead(uses);
}

void StagingTracker::track(const RankMemory& rank, uint64_t index, const Staging& staging,
                           bool is_output_copied) {
  StagingBoard& board = *staging.board;
  const uint32_t round = ++board.round;
  const auto add = [&](Buffer buffer, uint64_t bytes) {
    const uint64_t slice_bytes = board.slice_bytes(bytes);
    const size_t slices = divide_up(bytes, slice_bytes);
    tensors_.push_back({buffer, index, &board, staging.wake, round, bytes, slice_bytes,
                        std::vector<std::atomic<uint64_t>>(slices),
                        std::vector<std::atomic<bool>>(slices)});
  };
  if (board.stages_input != 0) {
    add(Buffer::kInput, rank.input.size());
    const uint64_t lead_bytes = board.lead_bytes;
    lead_bytes_ = std::max(lead_bytes_, lead_bytes);
    tensors_.back().reuses_frames = lead_bytes > 0;
    if (lead_bytes > 0) framed_input_of_[index] = static_cast<int>(tensors_.size()) - 1;
  }
  if (board.takes_output == 0) return;
  add(Buffer::kOutput, rank.output.size());
  if (!is_output_copied) return;
  copied_outputs_.emplace_back(std::move(tensors_.back())).expect_each_byte_once();
  tensors_.pop_back();
}

void StagingTracker::Tensor::expect_each_byte_once() {
  uint64_t left = bytes;
  for (std::atomic<uint64_t>& uses : uses_left) left -= uses = std::min(left, slice_bytes);
}

void StagingTracker::note_copied(uint64_t offset, uint64_t bytes) {
  for (Tensor& tensor : copied_outputs_) {
    for (uint64_t at = offset; at < offset + bytes;) {
      const size_t slice = at / tensor.slice_bytes;
      const uint64_t next = std::min(offset + bytes, (slice + 1) * tensor.slice_bytes);
      if ((tensor.uses_left[slice] -= next - std::exchange(at, next)) == 0) tensor.finish(slice);
    }
  }
}

uint64_t StagingTracker::end_of_gap(uint64_t offset, uint64_t bytes) const {
  for (const Tensor& tensor : tensors_) {
    if (tensor.buffer != Buffer::kInput) continue;
    for (size_t slice = offset / tensor.slice_bytes; slice * tensor.slice_bytes < offset + bytes;
         ++slice) {
      if (tensor.board->input[slice] != kPresent) return (slice + 1) * tensor.slice_bytes;
    }
  }
  return 0;
}

void StagingTracker::expect_result(const Schedule& schedule) {
  for (Tensor& tensor : tensors_) tensor.expect_each_byte_once();
  for (const Stream& stream : schedule.incoming) list_results(stream, incoming_.emplace_back());
  incoming_.resize(schedule.incoming_words());
}

void StagingTracker::list_results(const Stream& stream, Uses& uses) {
  for (; uses.ranges < stream.ranges.size(); ++uses.ranges) {
    const Range& range = stream.ranges[uses.ranges];
    if (range.to.buffer != Buffer::kOutput || range.to.rank != Place::kEveryRank) continue;
    Use use{range.start, range.start + range.length, {range.widening}, range.to};
    uses.list.push_back(use);
    use.place.buffer = Buffer::kInput;
    uses.list.push_back(use);
  }
}

// After a restart, more may have been saved than the stream was known to hold.
void StagingTracker::follow_growth(int incoming, const Stream& stream, uint64_t saved) {
  Uses& uses = incoming_[incoming];
  if (uses.ranges >= stream.ranges.size()) return;
  uses.offset = std::min(uses.offset, stream.ranges[uses.ranges].start);
  list_results(stream, uses);
  advance(uses, saved);
}

bool StagingTracker::Tensor::lacks(size_t slice) const {
  // In this order, since a slice is spent only after its last use.
  return board->input[slice] != kPresent && uses_left[slice] > 0;
}

// In this order, since the rank may be taking a spent slice's frame back.
void StagingTracker::Tensor::want(size_t slice) const {
  std::atomic<StagingBoard::Input>& state = board->input[slice];
  StagingBoard::Input seen = state;
  if (seen == kSpent && state.compare_exchange_strong(seen, kPresent)) return;
  if (seen == kAbsent && state.compare_exchange_strong(seen, kWanted)) wake();
}

// A schedule that grows has no list of its reads, but all its streams go through the input
// together.
void StagingTracker::Tensor::want_from(uint64_t offset, uint64_t lead) const {
  const size_t end = std::min(divide_up(offset + lead, slice_bytes), uses_left.size());
  for (size_t slice = offset / slice_bytes; slice < end; ++slice) {
    if (lacks(slice)) want(slice);
  }
}

void StagingTracker::Tensor::finish(size_t slice) const {
  if (copies != nullptr) return copies->note_final(slice);
  if (buffer == Buffer::kOutput) {
    board->output_finished_in[slice] = round;
  } else if (reuses_frames) {
    StagingBoard::Input present = kPresent;
    board->input[slice].compare_exchange_strong(present, kSpent);
  } else {
    return;
  }
  wake();
}

bool StagingTracker::awaits_input() const {
  for (const Tensor& tensor : tensors_) {
    if (tensor.buffer != Buffer::kInput) continue;
    for (size_t slice = tensor.uses_left.size(); slice-- > 0;) {
      if (tensor.lacks(slice)) return true;
    }
  }
  return false;
}

uint64_t StagingTracker::input_present(Place place, uint64_t bytes) const {
  const uint64_t start = place.offset;
  for (const Tensor& tensor : tensors_) {
    if (!tensor.holds(place)) continue;
    if (readers_ == 0 && tensor.reuses_frames) tensor.want_from(start, lead_bytes_);
    const size_t end =
        std::min(divide_up(start + bytes, tensor.slice_bytes), tensor.uses_left.size());
    for (size_t slice = start / tensor.slice_bytes; slice < end; ++slice) {
      if (!tensor.lacks(slice)) continue;
      // A stream asks about all of a range, which may be half of the tensor, so want_ahead()
      // decides. But one that resumes asks also about what it has passed.
      if (!tensor.reuses_frames || readers_ == 0 || tensor.is_reached[slice]) tensor.want(slice);
      bytes = std::max(slice * tensor.slice_bytes, start) - start;
      break;
    }
  }
  return bytes;
}

StagingTracker::Stretch StagingTracker::find_input(size_t rank, uint64_t offset) const {
  if (framed_input_of_[rank] < 0) return {offset};
  const Tensor& tensor = tensors_[framed_input_of_[rank]];
  const uint64_t slice = offset >> std::countr_zero(tensor.slice_bytes);
  const uint64_t start = slice * tensor.slice_bytes;
  const uint64_t length = std::min(tensor.slice_bytes, tensor.bytes - start);
  const uint64_t frame = tensor.board->frame_of[slice] * tensor.slice_bytes;
  return {std::min(frame, tensor.bytes - length) + (offset - start), length - (offset - start)};
}

// Calls visit(tensor, slice, bytes) for the part of a use between two offsets of its stream.
template <typename Visit>
void StagingTracker::for_each_slice(const Use& use, uint64_t from, uint64_t to, Visit visit) {
  const auto in_tensor = [&](uint64_t offset) {
    return use.place.offset +
           use.width.in_tensor(std::clamp(offset, use.start, use.end) - use.start, slot_bytes_);
  };
  for (Tensor& tensor : tensors_) {
    if (!tensor.holds(use.place)) continue;
    const uint64_t end = std::min(in_tensor(to), tensor.uses_left.size() * tensor.slice_bytes);
    for (uint64_t at = in_tensor(from); at < end;) {
      const size_t slice = at / tensor.slice_bytes;
      const uint64_t next = std::min(end, (slice + 1) * tensor.slice_bytes);
      visit(tensor, slice, next - at);
      at = next;
    }
  }
}

StagingTracker::Uses StagingTracker::count_uses(const Stream& stream) {
  Uses uses;
  for (size_t index = 0; index < stream.ranges.size(); ++index) {
    const Range& range = stream.ranges[index];
    const auto add = [&](Place place) {
      uses.list.push_back(
          {range.start, range.start + range.length, {range.widening, range.guard_bits}, place});
      if (place.buffer == Buffer::kInput) uses.input_end = range.start + range.length;
    };
    for_each_input(range, stream.terms.empty() ? nullptr : &stream.terms[index], add);
    if (range.to.buffer == Buffer::kOutput) add(range.to);
  }
  for (const Use& use : uses.list) {
    for_each_slice(use, use.start, use.end, [](Tensor& tensor, size_t slice, uint64_t bytes) {
      tensor.uses_left[slice] += bytes;
    });
  }
  if (uses.input_end > 0) ++readers_;
  return uses;
}

void StagingTracker::advance(Uses& uses, uint64_t offset) {
  if (offset <= uses.offset) return;
  for (size_t index = uses.first_unfinished;
       index < uses.list.size() && uses.list[index].start < offset; ++index) {
    for_each_slice(uses.list[index], uses.offset, offset,
                   [](Tensor& tensor, size_t slice, uint64_t bytes) {
                     tensor.is_reached[slice].store(true, std::memory_order_relaxed);
                     if ((tensor.uses_left[slice] -= bytes) == 0) tensor.finish(slice);
                   });
    if (uses.list[index].end <= offset) uses.first_unfinished = index + 1;
  }
  const auto is_under_way = [&] { return uses.offset > 0 && uses.offset < uses.input_end; };
  const bool was_under_way = is_under_way();
  uses.offset = offset;
  if (is_under_way() != was_under_way) was_under_way ? --readers_under_way_ : ++readers_under_way_;
  want_ahead(uses);
}

// The streams share the lead. Where they go a few at a time, those few come to have all of it, but
// gradually: the first of many to be answered must not take it all. Every stream always has its
// next slot wanted, whatever that adds up to, so none can starve another of frames.
void StagingTracker::want_ahead(Uses& uses) {
  if (lead_bytes_ == 0 || uses.offset >= uses.input_end) return;
  const uint64_t most = lead_bytes_ / std::max<uint64_t>(readers_under_way_, 1);
  const uint64_t lead =
      std::max({lead_bytes_ / readers_, std::min(uses.offset, most), uint64_t{1}});
  const uint64_t from = std::max(uses.wanted_until, uses.offset);
  const uint64_t until = uses.offset + round_up(lead, slot_bytes_);
  if (until <= from) return;
  for (size_t index = uses.first_unwanted;
       index < uses.list.size() && uses.list[index].start < until; ++index) {
    for_each_slice(uses.list[index], from, until, [](Tensor& tensor, size_t slice, uint64_t) {
      if (tensor.reuses_frames) tensor.want(slice);
    });
    if (uses.list[index].end <= until) uses.first_unwanted = index + 1;
  }
  uses.wanted_until = until;
}

}  // namespace weft
