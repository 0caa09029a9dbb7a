#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "core/collective/collective.h"
#include "daemon/clients/plan_cache.h"
#include "io/worker.h"

namespace weft::clients {

// How often the packet thread looks for a plan that is being made.
inline constexpr Duration kPlanCheckPeriod = 200us;

// One host's schedule for one operation, once it is ready.
struct PendingPlan {
  std::atomic<bool> is_ready = false;
  std::optional<Result<Schedule>> schedule;
  std::unique_ptr<Growth> growth;  // See CallPlan.
  uint64_t fingerprint = 0;  // Of the whole schedule: saved progress means nothing under another.
};

// Plans the operations of large groups on a thread of its own. An all-to-all of 16,384 ranks takes
// 11 ms to plan, which is a thousand round trips in which no other job's packet would move.
class Planner {
 public:
  // The result is ready at once for a small group, and for most calls that were made before.
  // Dropping it cancels a plan not yet begun.
  std::shared_ptr<PendingPlan> start(const Collective& collective,
                                     const std::shared_ptr<const Roster>& roster, HostId self,
                                     const Settings& settings, const Relief& relief, Finish finish);

  // Plans are made in order, so this is the progress of all that wait for one.
  Instant advanced_at() const { return advanced_at_; }

 private:
  std::atomic<Instant> advanced_at_{};
  PlanCache cache_;
  Worker worker_{/*ends_when_idle=*/true};  // Each user has one, and users come and go.
};

}  // namespace weft::clients
