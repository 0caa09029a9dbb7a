#pragma once

#include <span>
#include <vector>

#include "client/buffers.h"
#include "client/copy_meter.h"
#include "client/new_pages.h"
#include "core/collective/staging_board.h"

namespace weft::clients {

// The rank's side of a StagingBoard. Only one thread may use it at a time.
class SlicedCopies {
 public:
  // Below this, a copy is over before the daemon could have begun.
  static constexpr uint64_t kLeastBytes = 512 << 10;

  // The application's tensor, and its place in shared memory. That is empty if it is not sliced.
  struct Tensor {
    Buffers buffers;
    std::span<std::byte> shared;
    bool lies_over_input = false;  // None of it is then written unless all can be.
  };

  // What a rank sends to itself. It goes straight across, and is in neither Tensor.
  struct OwnPart {
    std::span<std::byte> from;
    std::span<std::byte> to;
  };

  struct Arrangement {
    Tensor input;
    Tensor output;
    OwnPart own;

    // As in StagingBoard. With a lead, the application's input is read until the operation ends, so
    // `output` must not overlap it.
    uint32_t lead_bytes = 0;

    // The room for each copy, sliced or not, if that has no pages yet.
    std::span<std::byte> new_for_input;
    std::span<std::byte> new_for_output;

    Copiers::Team team;
  };

  SlicedCopies(std::span<std::byte> board, Arrangement arrangement);

  bool stages_input() const { return !input_.shared.empty(); }
  bool takes_output() const { return !output_.shared.empty(); }
  bool has_whole_input() const { return !reuses_frames_ && staged_ == slices_in(input_.shared); }
  bool has_copied_own_part() const { return own_.from.empty(); }
  uint64_t own_bytes_left() const { return own_.from.size(); }
  bool has_written_output() const { return has_written_output_; }
  void note_input_restored() { has_written_output_ = false; }

  bool is_due() const;

  enum class Fault : uint8_t { kNone, kInput, kOutput, kRestoration };  // Which copy has failed.

  // Copies what is most urgent, but only a few slices, so that other calls get their turn.
  Fault advance();

  // Once the operation has succeeded.
  Fault deliver_rest();

  void report_to(const CopyMeter& meter) { meter_ = meter; }
  void divert(const std::shared_ptr<const Diversion>& input,
              const std::shared_ptr<const Diversion>& output) {
    input_.buffers.divert(input);
    output_.buffers.divert(output);
  }

 private:
  using Slices = std::vector<size_t>;

  size_t slices_in(std::span<std::byte> tensor) const;
  std::span<std::byte> slice_of(std::span<std::byte> tensor, size_t slice) const;
  bool must_stage(size_t slice) const;
  bool must_deliver(size_t slice) const;
  bool must_fill_output() const;
  Slices list_to_stage(size_t most) const;
  void take_back_spent_frames();
  size_t frame_for(size_t slice);
  bool stage(const Slices& slices);
  bool deliver(const Slices& slices);
  Fault copy_own_part(size_t most_slices);

  StagingBoard& board_;
  const bool reuses_frames_;
  Tensor input_;
  Tensor output_;
  OwnPart own_;  // What is left of it.
  NewPages input_pages_;
  NewPages output_pages_;
  std::span<std::byte> new_output_;
  Copiers::Team team_;
  Copiers::Team input_team_;
  Copiers::Team output_team_;

  // The board has these too, but the daemon can write there.
  std::vector<bool> is_present_;  // By slice.
  std::vector<uint16_t> frame_of_;

  std::vector<uint16_t> free_frames_;  // The last is the likeliest to be in a cache.
  size_t frames_used_ = 0;
  size_t staged_ = 0;
  size_t last_staged_;
  std::vector<uint32_t> delivered_in_;  // By slice: the board's round, or 0.
  bool has_written_output_ = false;
  CopyMeter meter_;
};

}  // namespace weft::clients
