#pragma once

#include <optional>

#include "core/collective/collective.h"

// An all-reduce on the grid of `auto-fixed`, in that one's order of summation, whose work follows
// the hosts' progress. Each host decides, a few slices ahead, whether it sums and spreads each of
// its blocks itself or has a deputy do so. See journal/sliced-all-reduce.md.

namespace weft {

// For a valid all-reduce in which `self` has a part. None if it is too small for work to change
// hands, or has only two hosts.
std::optional<Result<CallPlan>> plan_sliced(const Collective& collective, const Roster& roster,
                                            HostId self, const Settings& settings);

// No such plan needs more for its scratch and its words of progress, whatever the settings.
uint64_t most_workspace_if_sliced(const Collective& collective, const Roster& roster,
                                  uint64_t slot_bytes_in_all_lanes);

}  // namespace weft
