#pragma once

#include <memory>

#include "core/collective/collective.h"
#include "core/transport/growth.h"

// An all-reduce on the grid of `auto-fixed`, in that one's order of summation, whose work follows
// the hosts' progress. Each host decides, a few slices ahead, whether it sums and spreads each of
// its blocks itself or has a deputy do so.
//
// ONLY THE SIMULATOR MAY USE IT. A late, paused or slow host costs it far less than it costs
// `auto`, but it has one lane, knows nothing of ranks that copy while it runs or that give up, and
// has not been through the whole soak. It is to become `auto` once it has. No Algorithm names it,
// so no client can ask for it. See journal/sliced-all-reduce.md.

namespace weft {

// The soak draws these, so that small tensors reuse their scratch and change hands often.
struct SlicingRules {
  // While a host is late, the others get this far ahead with their sums. It is also the scratch for
  // a host's own blocks, and again for all that it sums as a deputy.
  uint64_t most_bytes_ahead = 64 << 20;

  // A host hands a duty over only if it has so many duties' worth more left than the deputy.
  double least_lead = 3;
};

struct SlicedPlan {
  Schedule schedule;
  std::unique_ptr<Growth> growth;  // For Request::growth. It refers to the call and the roster.
};

// Whether it is an all-reduce by `auto-fixed` of some bytes among several hosts.
bool may_slice(const Collective& collective, const Roster& roster);

// In place of plan(), for a call that may_slice(). A restarted daemon calls it afresh.
Result<SlicedPlan> plan_sliced(const Collective& collective, const Roster& roster, HostId self,
                               const Settings& settings, const SlicingRules& rules = {});

}  // namespace weft
