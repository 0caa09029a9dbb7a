#include "lab/sim/staging_rank.h"

namespace weft::sim {
namespace {

constexpr std::byte kMissing{0xdd};
constexpr uint64_t kSlices = 12;

// Calls visit(slice, offset, bytes).
template <typename Visit>
void for_each_slice(const StagingBoard& board, uint64_t tensor_bytes, Visit visit) {
  const uint64_t bytes = board.slice_bytes(tensor_bytes);
  for (uint64_t at = 0; at < tensor_bytes; at += bytes) {
    visit(at / bytes, at, std::min(bytes, tensor_bytes - at));
  }
}

}  // namespace

StagingRank::StagingRank(std::span<std::byte> input, std::span<std::byte> output)
    : shared_input_(input),
      shared_output_(output),
      own_input_(input.begin(), input.end()),
      own_output_(output.size()) {
  std::ranges::fill(input, kMissing);
  board_.least_slice_bytes = std::max(input.size(), output.size()) / kSlices;
  board_.stages_input = board_.takes_output = 1;
  board_.lead_bytes = 1 + input.size() % 3 * board_.least_slice_bytes;
  for_each_slice(board_, input.size(), [&](size_t slice, uint64_t at, uint64_t bytes) {
    if (at + bytes < input.size()) free_frames_.push_back(slice);
  });
}

void StagingRank::attend() {
  using enum StagingBoard::Input;
  const uint64_t frame_bytes = board_.slice_bytes(own_input_.size());
  for_each_slice(board_, own_input_.size(), [&](size_t slice, uint64_t at, uint64_t bytes) {
    const bool is_last = at + bytes == own_input_.size();
    std::atomic<uint16_t>& frame = board_.frame_of[slice];
    if (board_.input[slice] == kWanted) {
      frame = is_last ? slice : free_frames_.back();
      if (!is_last) free_frames_.pop_back();
      std::copy_n(&own_input_[at], bytes, &shared_input_[frame * frame_bytes]);
      board_.input[slice] = kPresent;
    } else if (board_.input[slice] == kSpent) {
      std::fill_n(&shared_input_[frame * frame_bytes], bytes, kMissing);
      if (!is_last) free_frames_.push_back(frame);
      board_.input[slice] = kAbsent;
    }
  });
  for_each_slice(board_, own_output_.size(), [this](size_t slice, uint64_t at, uint64_t bytes) {
    if (taken_in_[slice] == board_.output_finished_in[slice]) return;
    taken_in_[slice] = board_.output_finished_in[slice];
    std::copy_n(&shared_output_[at], bytes, &own_output_[at]);
  });
}

std::vector<std::byte> StagingRank::output() const {
  std::vector<std::byte> output = own_output_;
  for_each_slice(board_, output.size(), [&](size_t slice, uint64_t at, uint64_t bytes) {
    if (taken_in_[slice] != board_.round) std::copy_n(&shared_output_[at], bytes, &output[at]);
  });
  return output;
}

}  // namespace weft::sim
