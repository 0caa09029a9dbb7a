#include "client/sliced_copies.h"

#include <sys/mman.h>

#include <new>

namespace weft::clients {
namespace {

using enum StagingBoard::Input;

// Slices are small enough for the first and the last copy to add little, and large enough to be
// worth a wakeup.
StagingBoard& make_board(std::span<std::byte> memory, uint64_t tensor_bytes) {
  auto& board = *new (memory.data()) StagingBoard();
  board.least_slice_bytes =
      std::clamp<uint64_t>(std::bit_floor(tensor_bytes / 16), 256 << 10, 2 << 20);
  return board;
}

// Goes round from `start`.
template <typename Test>
std::optional<size_t> find_slice(size_t slices, size_t start, Test passes) {
  for (size_t slice = start; slice < slices; ++slice) {
    if (passes(slice)) return slice;
  }
  for (size_t slice = 0; slice < std::min(start, slices); ++slice) {
    if (passes(slice)) return slice;
  }
  return std::nullopt;
}

}  // namespace

SlicedCopies::SlicedCopies(std::span<std::byte> board, Tensor input, Tensor output, OwnPart own,
                           bool frees_input)
    : board_(make_board(board, std::max(input.shared.size(), output.shared.size()))),
      input_(std::move(input)),
      output_(std::move(output)),
      own_(own),
      was_staged_(slices_in(input_.shared)),
      never_staged_(was_staged_.size()),
      last_staged_(was_staged_.size()),
      delivered_in_(slices_in(output_.shared)),
      frees_input_(frees_input) {
  board_.stages_input = stages_input();
  board_.takes_output = takes_output();
  board_.frees_input = frees_input;
}

size_t SlicedCopies::slices_in(std::span<std::byte> tensor) const {
  return divide_up(tensor.size(), board_.slice_bytes(tensor.size()));
}

std::span<std::byte> SlicedCopies::slice_of(std::span<std::byte> tensor, size_t slice) const {
  const uint64_t bytes = board_.slice_bytes(tensor.size());
  return tensor.subspan(slice * bytes, std::min(bytes, tensor.size() - slice * bytes));
}

SlicedCopies::Fault SlicedCopies::advance() {
  constexpr int kSlicesPerTurn = 8;
  for (int turn = 0; turn < kSlicesPerTurn; ++turn) {
    if (const std::optional<size_t> spent = next_to_free()) {
      free(*spent);
    } else if (const std::optional<size_t> absent = next_to_stage()) {
      if (!stage(*absent)) return Fault::kInput;
    } else if (!has_copied_own_part()) {
      if (const Fault fault = copy_own_slice(); fault != Fault::kNone) return fault;
    } else if (const std::optional<size_t> finished = next_to_deliver()) {
      if (!deliver(*finished)) return Fault::kOutput;
    } else {
      break;
    }
  }
  return Fault::kNone;
}

SlicedCopies::Fault SlicedCopies::deliver_rest() {
  while (!has_copied_own_part()) {
    if (const Fault fault = copy_own_slice(); fault != Fault::kNone) return fault;
  }
  for (size_t slice = 0; slice < delivered_in_.size(); ++slice) {
    if (delivered_in_[slice] != 0 && delivered_in_[slice] == board_.round) continue;
    if (!deliver(slice)) return Fault::kOutput;
  }
  return Fault::kNone;
}

// A plan reads from several places at once, and asks for the next slice at each. They take turns.
std::optional<size_t> SlicedCopies::next_to_stage() const {
  const auto is_wanted = [this](size_t slice) { return board_.input[slice] == kWanted; };
  const std::optional<size_t> wanted = find_slice(was_staged_.size(), last_staged_ + 2, is_wanted);
  if (wanted || never_staged_ == 0) return wanted;
  return find_slice(was_staged_.size(), last_staged_ + 1,
                    [this](size_t slice) { return !was_staged_[slice]; });
}

std::optional<size_t> SlicedCopies::next_to_free() const {
  return find_slice(was_staged_.size(), 0,
                    [this](size_t slice) { return board_.input[slice] == kSpent; });
}

// Not before the input has been copied whole, since the output may lie over it.
std::optional<size_t> SlicedCopies::next_to_deliver() const {
  if (never_staged_ > 0) return std::nullopt;
  return find_slice(delivered_in_.size(), 0, [this](size_t slice) {
    return board_.output_finished_in[slice] != delivered_in_[slice];
  });
}

bool SlicedCopies::stage(size_t slice) {
  const std::span<std::byte> to = slice_of(input_.shared, slice);
  if (!input_.buffers.read(to.data() - input_.shared.data(), to)) return false;
  board_.input[slice] = kPresent;
  if (!was_staged_[slice]) --never_staged_;
  was_staged_[slice] = true;
  last_staged_ = slice;
  meter_.note_step();
  return true;
}

void SlicedCopies::free(size_t slice) {
  StagingBoard::Input spent = kSpent;
  if (!board_.input[slice].compare_exchange_strong(spent, kAbsent)) return;
  const std::span<std::byte> pages = slice_of(input_.shared, slice);
  madvise(pages.data(), pages.size(), MADV_REMOVE);
}

// The round is read first: if another plan overwrites the slice meanwhile, it is copied again.
bool SlicedCopies::deliver(size_t slice) {
  if (output_.lies_over_input && !has_written_output_ && !output_.buffers.are_writable(meter_)) {
    return false;
  }
  delivered_in_[slice] = board_.output_finished_in[slice];
  has_written_output_ = true;
  const std::span<std::byte> from = slice_of(output_.shared, slice);
  if (!output_.buffers.write(from.data() - output_.shared.data(), from)) return false;
  meter_.note_step();
  return true;
}

SlicedCopies::Fault SlicedCopies::copy_own_slice() {
  const size_t bytes = std::min<size_t>(own_.from.size(), board_.slice_bytes(own_.from.size()));
  if (!is_readable(own_.from.first(bytes))) return Fault::kInput;
  if (!Buffers(own_.to).write(0, own_.from.first(bytes))) return Fault::kOutput;
  own_ = {own_.from.subspan(bytes), own_.to.subspan(bytes)};
  meter_.note_step();
  return Fault::kNone;
}

}  // namespace weft::clients
