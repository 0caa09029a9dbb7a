#pragma once

#include <optional>

#include "core/collective/collective.h"

// An all-reduce on the grid of the two-level one, in its order of summation, whose work follows the
// hosts' progress. Each host decides, a few slices ahead, whether it sums and spreads each of
// its blocks itself or has a deputy do so. See journal/sliced-all-reduce.md.

namespace weft {

// Whether this is a valid call's plan while it has no relief. That takes `auto` or `auto-fixed`,
// and a tensor and rows long enough for work to change hands.
bool is_sliced(const Collective& collective, const Roster& roster, const Settings& settings);

// In tensors, each way: what a host of such a row carries if it hands over all that it can. Its
// column and its deputies add at most three blocks to its input.
inline double least_load_if_sliced(const Row& row) {
  return 1 + 3.0 / row.owners();
}

// For a valid call in which `self` has a part. None unless it is_sliced().
std::optional<Result<CallPlan>> plan_sliced(const Collective& collective, const Roster& roster,
                                            HostId self, const Settings& settings);

// No such plan needs more for its scratch and its words of progress, whatever the settings.
uint64_t most_workspace_if_sliced(const Collective& collective, const Roster& roster,
                                  uint64_t slot_bytes_in_all_lanes);

}  // namespace weft
