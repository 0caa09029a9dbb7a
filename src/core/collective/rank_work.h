#pragma once

#include <algorithm>
#include <optional>

#include "core/collective/collective.h"
#include "core/collective/result_copies.h"
#include "core/collective/sums_ahead.h"

namespace weft {

// What a collective's work on several ranks' memory needs, for threads other than the lanes to take
// a part of it. All sizes are zero for a host with one rank.
struct RoomForHelpers {
  uint64_t ranks = 1;
  uint64_t input_bytes = 0;   // Of each rank, if the host's inputs are reduced.
  uint64_t output_bytes = 0;  // Of each rank, if all get the same.
  uint64_t for_sums = 0;
  uint64_t for_copies = 0;

  static RoomForHelpers of(const Collective& collective, const Roster& roster, HostId self);
  uint64_t bytes_of_further_ranks() const {
    return (ranks - 1) * std::max(input_bytes, output_bytes);
  }
  uint64_t bytes() const { return for_sums + for_copies; }
};

// For the threads that help a host's lanes, so that those read and write one tensor however many
// ranks there are.
struct RankWork {
  // Does a piece, and returns false if none was waiting.
  bool help() { return (copies && copies->help()) || (sums && sums->help()); }
  size_t pieces_waiting() const {
    return (copies ? copies->pieces_waiting() : 0) + (sums ? sums->pieces_waiting() : 0);
  }

  std::optional<SumsAhead> sums;
  std::optional<ResultCopies> copies;
};

}  // namespace weft
