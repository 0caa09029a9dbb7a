#include "daemon/clients/planner.h"

#include <bit>

#include "core/base/random.h"
#include "io/clock.h"

namespace weft::clients {
namespace {

// A schedule has a few ranges for each pair of a local rank and any rank. This many take about as
// long to plan as a thread takes to wake.
constexpr size_t kMostPairsPlannedAtOnce = 1024;
constexpr size_t kMostCopiedAtOnce = 1 << 14;  // Of PlanCache::Plan::size.

uint64_t fingerprint_of(const Schedule& schedule, int slot_bytes) {
  uint64_t fingerprint = mix(slot_bytes, schedule.scratch_bytes);
  const auto add = [&](uint64_t value) { fingerprint = mix(fingerprint, value); };
  for (const auto* streams : {&schedule.incoming, &schedule.outgoing}) {
    for (const Stream& stream : *streams) {
      add(mix(stream.peer, stream.layout));
      for (const Range& range : stream.ranges) {
        for (const Place place : {range.from, range.with, range.to}) {
          add(std::bit_cast<uint64_t>(place));
        }
      }
      for (const Terms& terms : stream.terms) {
        for (const Term& term : terms) add(std::bit_cast<uint64_t>(term.place));
      }
    }
  }
  return fingerprint | 1;
}

}  // namespace

std::shared_ptr<PendingPlan> Planner::start(const Collective& collective,
                                            const std::shared_ptr<const Roster>& roster,
                                            HostId self, const Settings& settings,
                                            const Relief& relief, Finish finish) {
  auto result = std::make_shared<PendingPlan>();
  const PlanCache::Key key{roster, collective, relief, finish};
  const std::shared_ptr<const PlanCache::Plan> known = cache_.find(key);
  const auto job = [this, wanted = std::weak_ptr(result), key, known, roster, self, &settings] {
    const std::shared_ptr<PendingPlan> pending = wanted.lock();
    if (pending == nullptr) return;
    if (known != nullptr) {
      pending->schedule = known->schedule;
      pending->fingerprint = known->fingerprint;
    } else if (Result<CallPlan> made =
                   plan_call(key.collective, *roster, self, settings, key.relief, key.finish)) {
      pending->fingerprint = fingerprint_of(made->schedule, settings.slot_bytes());
      if (made->growth == nullptr) cache_.offer(key, made->schedule, pending->fingerprint);
      pending->schedule = std::move(made->schedule);
      pending->growth = std::move(made->growth);
    } else {
      pending->schedule = made.error();
    }
    pending->is_ready = true;
  };
  const size_t pairs = roster->ranks_of(roster->member_at(self)).size() * roster->ranks();
  if (collective.kind == CollectiveKind::kSend || pairs <= kMostPairsPlannedAtOnce ||
      (known != nullptr && known->size <= kMostCopiedAtOnce)) {
    job();
  } else {
    worker_.run_once([this, job] {
      job();
      advanced_at_ = clock_now();
    });
  }
  return result;
}

}  // namespace weft::clients
