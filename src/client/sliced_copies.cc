#include "client/sliced_copies.h"

#include <new>

namespace weft::clients {
namespace {

using enum StagingBoard::Input;

constexpr size_t kSlicesPerTurn = 4;  // For each thread.

// Slices are small enough for the first and the last copy to add little, and large enough to be
// worth a wakeup.
StagingBoard& make_board(std::span<std::byte> memory, uint64_t tensor_bytes) {
  auto& board = *new (memory.data()) StagingBoard();
  board.least_slice_bytes =
      std::clamp<uint64_t>(std::bit_floor(tensor_bytes / 16), 256 << 10, 2 << 20);
  return board;
}

// Goes round from `start`, until `found` has `most`.
template <typename Test>
void find_slices(size_t slices, size_t start, size_t most, std::vector<size_t>& found,
                 Test passes) {
  for (size_t step = 0, slice = start < slices ? start : 0; step < slices && found.size() < most;
       ++step, slice = slice + 1 < slices ? slice + 1 : 0) {
    if (passes(slice)) found.push_back(slice);
  }
}

}  // namespace

SlicedCopies::SlicedCopies(std::span<std::byte> board, Arrangement arrangement)
    : board_(make_board(
          board, std::max(arrangement.input.shared.size(), arrangement.output.shared.size()))),
      reuses_frames_(arrangement.lead_bytes > 0),
      input_(std::move(arrangement.input)),
      output_(std::move(arrangement.output)),
      own_(arrangement.own),
      input_pages_(arrangement.new_for_input),
      output_pages_(arrangement.new_for_output),
      new_output_(arrangement.new_for_output),
      team_(arrangement.team),
      input_team_(input_.buffers.team_among(team_)),
      output_team_(output_.buffers.team_among(team_)),
      is_present_(slices_in(input_.shared)),
      frame_of_(is_present_.size()),
      last_staged_(is_present_.size()),
      delivered_in_(slices_in(output_.shared)) {
  constexpr uint64_t kLeastSlicesAhead = 4;
  free_frames_.reserve(frame_of_.size());
  board_.stages_input = stages_input();
  board_.takes_output = takes_output();
  if (!reuses_frames_) return;
  board_.lead_bytes = std::max<uint64_t>(
      arrangement.lead_bytes, kLeastSlicesAhead * board_.slice_bytes(input_.shared.size()));
}

size_t SlicedCopies::slices_in(std::span<std::byte> tensor) const {
  return divide_up(tensor.size(), board_.slice_bytes(tensor.size()));
}

std::span<std::byte> SlicedCopies::slice_of(std::span<std::byte> tensor, size_t slice) const {
  const uint64_t bytes = board_.slice_bytes(tensor.size());
  return tensor.subspan(slice * bytes, std::min(bytes, tensor.size() - slice * bytes));
}

bool SlicedCopies::must_stage(size_t slice) const {
  return !is_present_[slice] && (!reuses_frames_ || board_.input[slice] == kWanted);
}

// An output that lies over the input waits until that has been copied whole.
bool SlicedCopies::must_deliver(size_t slice) const {
  return board_.output_finished_in[slice] != delivered_in_[slice] &&
         (!output_.lies_over_input || has_whole_input());
}

// A call that only receives may wait for long, among many others, and takes no memory meanwhile.
bool SlicedCopies::must_fill_output() const {
  return (stages_input() || !takes_output() || has_written_output_) && output_pages_.has_unfilled();
}

bool SlicedCopies::is_due() const {
  for (size_t slice = 0; slice < is_present_.size(); ++slice) {
    if (must_stage(slice)) return true;
  }
  for (size_t slice = 0; slice < delivered_in_.size(); ++slice) {
    if (must_deliver(slice)) return true;
  }
  return !has_copied_own_part() || must_fill_output();
}

SlicedCopies::Fault SlicedCopies::advance() {
  const size_t most = kSlicesPerTurn * (team_.helpers + 1);
  size_t staged = 0;
  for (Slices absent; !(absent = list_to_stage(most - staged)).empty(); staged += absent.size()) {
    if (!stage(absent)) return Fault::kInput;
  }
  if (staged > 0) return Fault::kNone;
  if (must_fill_output()) {
    output_pages_.fill_next(most / 2, team_);
    return Fault::kNone;
  }
  if (!has_copied_own_part()) return copy_own_part(most);
  Slices finished;
  find_slices(delivered_in_.size(), 0, most, finished,
              std::bind_front(&SlicedCopies::must_deliver, this));
  return deliver(finished) ? Fault::kNone : Fault::kOutput;
}

SlicedCopies::Fault SlicedCopies::deliver_rest() {
  if (const Fault fault = copy_own_part(StagingBoard::kMostSlices); fault != Fault::kNone) {
    return fault;
  }
  Slices rest;
  find_slices(delivered_in_.size(), 0, delivered_in_.size(), rest, [this](size_t slice) {
    return delivered_in_[slice] == 0 || delivered_in_[slice] != board_.round;
  });
  return deliver(rest) ? Fault::kNone : Fault::kOutput;
}

// A plan reads from several places at once, and asks for the next slices at each. They take turns.
// With none wanted, a whole copy goes on from the last, but no further than is soon done.
SlicedCopies::Slices SlicedCopies::list_to_stage(size_t most) const {
  Slices slices;
  const auto find = [&](size_t start, size_t limit, StagingBoard::Input state) {
    find_slices(is_present_.size(), start, limit, slices, [&](size_t slice) {
      return board_.input[slice] == state && must_stage(slice) &&
             std::ranges::count(slices, slice) == 0;
    });
  };
  find(last_staged_ + 2, most, kWanted);
  if (!reuses_frames_) {
    const size_t at_once = input_.buffers.is_polled() ? kSlicesPerTurn : input_team_.helpers + 1;
    find((slices.empty() ? last_staged_ : slices.back()) + 1, std::min(most, at_once), kAbsent);
  }
  return slices;
}

void SlicedCopies::take_back_spent_frames() {
  for (size_t slice = 0; slice + 1 < is_present_.size(); ++slice) {
    StagingBoard::Input spent = kSpent;
    if (board_.input[slice] != kSpent ||
        !board_.input[slice].compare_exchange_strong(spent, kAbsent)) {
      continue;
    }
    is_present_[slice] = false;
    free_frames_.push_back(frame_of_[slice]);
  }
}

// The last slice may be short, and so is the last frame.
size_t SlicedCopies::frame_for(size_t slice) {
  if (!reuses_frames_ || slice + 1 == frame_of_.size()) return slice;
  if (free_frames_.empty()) return frames_used_++;
  const size_t frame = free_frames_.back();
  free_frames_.pop_back();
  return frame;
}

bool SlicedCopies::stage(const Slices& slices) {
  if (reuses_frames_) take_back_spent_frames();
  for (const size_t slice : slices) frame_of_[slice] = frame_for(slice);
  const uint64_t slice_bytes = board_.slice_bytes(input_.shared.size());
  const auto copy = [&](size_t index) {
    const size_t slice = slices[index];
    const std::span<std::byte> frame = slice_of(input_.shared, frame_of_[slice]);
    input_pages_.fill(frame);
    // An all-reduce writes each byte of its output soon after it has read that of its input.
    if (new_output_.size() == input_.shared.size()) {
      output_pages_.fill(slice_of(new_output_, slice));
    }
    if (!input_.buffers.start_read(slice * slice_bytes, frame)) return false;
    board_.frame_of[slice] = frame_of_[slice];
    if (!input_.buffers.is_polled()) board_.input[slice] = kPresent;
    meter_.note_step();
    return true;
  };
  const bool has_begun =
      input_team_.run(slices.size(), slices.size() * slice_bytes, std::cref(copy));
  if (!input_.buffers.finish_copies() || !has_begun) return false;
  for (const size_t slice : slices) {
    if (input_.buffers.is_polled()) board_.input[slice] = kPresent;
    is_present_[slice] = true;
  }
  staged_ += slices.size();
  last_staged_ = slices.back();
  return true;
}

// The round is read first: if another plan overwrites the slice meanwhile, it is copied again.
bool SlicedCopies::deliver(const Slices& slices) {
  if (slices.empty()) return true;
  if (output_.lies_over_input && !has_written_output_ &&
      !output_.buffers.are_writable(meter_, output_team_)) {
    return false;
  }
  has_written_output_ = true;
  const auto copy = [&](size_t index) {
    delivered_in_[slices[index]] = board_.output_finished_in[slices[index]];
    const std::span<std::byte> from = slice_of(output_.shared, slices[index]);
    if (!output_.buffers.start_write(from.data() - output_.shared.data(), from)) return false;
    meter_.note_step();
    return true;
  };
  const uint64_t bytes = slices.size() * board_.slice_bytes(output_.shared.size());
  const bool has_begun = output_team_.run(slices.size(), bytes, std::cref(copy));
  return output_.buffers.finish_copies() && has_begun;
}

SlicedCopies::Fault SlicedCopies::copy_own_part(size_t most_slices) {
  const std::span<std::byte> from = own_.from.first(
      std::min<size_t>(own_.from.size(), most_slices * board_.slice_bytes(own_.from.size())));
  const Buffers to(own_.to);
  std::atomic<Fault> fault = Fault::kNone;
  const auto copy = [&](uint64_t offset, std::span<std::byte> part) {
    if (!is_readable(part)) {
      fault = Fault::kInput;
    } else if (!to.write(offset, part)) {
      fault = Fault::kOutput;
    }
    return fault == Fault::kNone;
  };
  if (!meter_.copy_in_steps(from, copy, team_)) return fault;
  own_ = {own_.from.subspan(from.size()), own_.to.subspan(from.size())};
  return Fault::kNone;
}

}  // namespace weft::clients
