#include "core/collective/staging_tracker.h"

#include "core/collective/memory_storage.h"

namespace weft {

using enum StagingBoard::Input;

StagingTracker::StagingTracker(const Schedule& schedule, int slot_bytes,
                               std::span<const RankMemory> ranks)
    : slot_bytes_(slot_bytes) {
  for (uint64_t index = 0; index < ranks.size(); ++index) {
    for (const Staging& staging : ranks[index].staging) track(ranks[index], index, staging);
  }
  if (schedule.is_growing) {
    expect_result(schedule);
    return;
  }
  for (const Stream& stream : schedule.incoming) incoming_.push_back(count_uses(stream));
  for (const Stream& stream : schedule.outgoing) outgoing_.push_back(count_uses(stream));
}

void StagingTracker::track(const RankMemory& rank, uint64_t index, const Staging& staging) {
  StagingBoard& board = *staging.board;
  const uint32_t round = ++board.round;
  const auto add = [&](Buffer buffer, uint64_t bytes) {
    const uint64_t slice_bytes = board.slice_bytes(bytes);
    tensors_.push_back({buffer, index, board, staging.wake, round, bytes, slice_bytes,
                        std::vector<std::atomic<uint64_t>>(divide_up(bytes, slice_bytes))});
  };
  if (board.stages_input != 0) add(Buffer::kInput, rank.input.size());
  if (board.takes_output != 0) add(Buffer::kOutput, rank.output.size());
  if (round == 1) return;
  for (auto& state : board.input) {
    StagingBoard::Input spent = kSpent;
    state.compare_exchange_strong(spent, kPresent);
  }
}

void StagingTracker::expect_result(const Schedule& schedule) {
  for (Tensor& tensor : tensors_) {
    uint64_t left = tensor.bytes;
    for (std::atomic<uint64_t>& uses : tensor.uses_left) {
      left -= uses = std::min(left, tensor.slice_bytes);
    }
  }
  outgoing_.resize(schedule.outgoing.size());
  for (const Stream& stream : schedule.incoming) list_results(stream, incoming_.emplace_back());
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
  return board.input[slice] != kPresent && uses_left[slice] > 0;
}

void StagingTracker::Tensor::finish(size_t slice) const {
  if (buffer == Buffer::kOutput) {
    board.output_finished_in[slice] = round;
  } else if (board.frees_input != 0) {
    StagingBoard::Input present = kPresent;
    board.input[slice].compare_exchange_strong(present, kSpent);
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
    const size_t end =
        std::min(divide_up(start + bytes, tensor.slice_bytes), tensor.uses_left.size());
    for (size_t slice = start / tensor.slice_bytes; slice < end; ++slice) {
      if (!tensor.lacks(slice)) continue;
      StagingBoard::Input absent = kAbsent;
      if (tensor.board.input[slice].compare_exchange_strong(absent, kWanted)) tensor.wake();
      bytes = std::max(slice * tensor.slice_bytes, start) - start;
      break;
    }
  }
  return bytes;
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
    };
    for_each_input(range, stream.terms.empty() ? nullptr : &stream.terms[index], add);
    if (range.to.buffer == Buffer::kOutput) add(range.to);
  }
  for (const Use& use : uses.list) {
    for_each_slice(use, use.start, use.end, [](Tensor& tensor, size_t slice, uint64_t bytes) {
      tensor.uses_left[slice] += bytes;
    });
  }
  return uses;
}

void StagingTracker::advance(Uses& uses, uint64_t offset) {
  if (offset <= uses.offset) return;
  for (size_t index = uses.first_unfinished;
       index < uses.list.size() && uses.list[index].start < offset; ++index) {
    for_each_slice(uses.list[index], uses.offset, offset,
                   [](Tensor& tensor, size_t slice, uint64_t bytes) {
                     if ((tensor.uses_left[slice] -= bytes) == 0) tensor.finish(slice);
                   });
    if (uses.list[index].end <= offset) uses.first_unfinished = index + 1;
  }
  uses.offset = offset;
}

}  // namespace weft
