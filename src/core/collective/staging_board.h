#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

#include "core/base/rounding.h"

namespace weft {

// Lets a rank copy ordinary memory in and out of shared memory, slice by slice, while its operation
// runs. It lies in the rank's memory and so outlives the daemon. All zeros at first.
//
//     absent or wanted --> present    the rank has copied the slice in
//     absent           --> wanted     the daemon waits for it, or soon will
//     present          --> spent      the plan in force will not read it again
//     spent            --> absent     the rank takes its frame back
//     spent            --> present    a new plan, or a new daemon, keeps it
//
// The last two race, so both are compare-and-swap.
//
// The room for the input is cut into frames, as the input is into slices. A slice that is present
// may lie in any frame that is long enough, so a few frames can serve a tensor of any size.
struct StagingBoard {
  static constexpr uint64_t kMostSlices = 1024;
  enum class Input : uint8_t { kAbsent, kWanted, kPresent, kSpent };

  uint64_t slice_bytes(uint64_t tensor_bytes) const {
    constexpr uint64_t kWholeElements = 64;
    return std::bit_ceil(std::max<uint64_t>(
        {kWholeElements, least_slice_bytes, divide_up(tensor_bytes, kMostSlices)}));
  }

  // By the rank, before it submits the operation.
  std::atomic<uint32_t> least_slice_bytes;
  std::atomic<uint8_t> stages_input;
  std::atomic<uint8_t> takes_output;
  // Unless this is 0, the rank brings only the slices that are wanted, and reuses the frames of
  // those that are spent. The daemon then asks for about so many bytes ahead of what it has read.
  std::atomic<uint32_t> lead_bytes;

  // Counts the times that the operation has been started. Another plan writes the whole output
  // again, so a slice of it is final only if the round that finished it is the last.
  std::atomic<uint32_t> round;
  std::array<std::atomic<uint32_t>, kMostSlices> output_finished_in;
  std::array<std::atomic<Input>, kMostSlices> input;
  std::array<std::atomic<uint16_t>, kMostSlices> frame_of;  // Set before the slice is present.
};

}  // namespace weft
