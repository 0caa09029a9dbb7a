#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "core/collective/staging_board.h"

namespace weft::sim {

// Plays a rank that copies while its operation runs, as awkwardly as the rules allow. It brings a
// slice of input only when asked, and to any frame. It spoils it once it is spent, and takes output
// as soon as it may.
class StagingRank {
 public:
  // Takes the input out of `input`, which is the daemon's view.
  StagingRank(std::span<std::byte> input, std::span<std::byte> output);

  StagingBoard& board() { return board_; }
  void attend();

  // What the application has if the operation succeeds now.
  std::vector<std::byte> output() const;

 private:
  StagingBoard board_{};
  std::span<std::byte> shared_input_;
  std::span<std::byte> shared_output_;
  std::vector<std::byte> own_input_;
  std::vector<std::byte> own_output_;
  std::vector<uint16_t> free_frames_;  // But for the last, which may be short.
  std::array<uint32_t, StagingBoard::kMostSlices> taken_in_{};
};

}  // namespace weft::sim
