#pragma once

#include <optional>
#include <span>
#include <vector>

#include "client/buffers.h"
#include "client/copy_meter.h"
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

  // With `frees_input`, the pages of the input's copy are given back as the daemon is done with
  // them. The application's input may then be read again, so the output must not overlap it.
  SlicedCopies(std::span<std::byte> board, Tensor input, Tensor output, OwnPart own,
               bool frees_input);

  bool stages_input() const { return !input_.shared.empty(); }
  bool takes_output() const { return !output_.shared.empty(); }
  bool has_staged_all() const { return never_staged_ == 0; }
  bool has_copied_own_part() const { return own_.from.empty(); }
  uint64_t own_bytes_left() const { return own_.from.size(); }
  bool has_written_output() const { return has_written_output_; }
  void note_input_restored() { has_written_output_ = false; }

  bool is_due() const {
    return next_to_stage() || next_to_free() || next_to_deliver() || !has_copied_own_part();
  }

  enum class Fault : uint8_t { kNone, kInput, kOutput, kRestoration };  // Which copy has failed.

  // Copies what is due, but stops after a few slices so that other calls get their turn.
  Fault advance();

  // Once the operation has succeeded.
  Fault deliver_rest();

  void report_to(const CopyMeter& meter) { meter_ = meter; }
  bool frees_input() const { return frees_input_; }
  void divert(const std::shared_ptr<const Diversion>& input,
              const std::shared_ptr<const Diversion>& output) {
    input_.buffers.divert(input);
    output_.buffers.divert(output);
  }

 private:
  size_t slices_in(std::span<std::byte> tensor) const;
  std::span<std::byte> slice_of(std::span<std::byte> tensor, size_t slice) const;
  std::optional<size_t> next_to_stage() const;
  std::optional<size_t> next_to_free() const;
  std::optional<size_t> next_to_deliver() const;
  bool stage(size_t slice);
  void free(size_t slice);
  bool deliver(size_t slice);
  Fault copy_own_slice();

  StagingBoard& board_;
  Tensor input_;
  Tensor output_;
  OwnPart own_;                   // What is left of it.
  std::vector<bool> was_staged_;  // By slice.
  size_t never_staged_;
  size_t last_staged_;
  std::vector<uint32_t> delivered_in_;  // By slice: the board's round, or 0.
  bool has_written_output_ = false;
  bool frees_input_;
  CopyMeter meter_;
};

}  // namespace weft::clients
