#include "core/files/buffer_budget.h"
#include "lab/soak/draws.h"
#include "lab/soak/plan.h"

namespace weft::soak {

Plan draw_plan_with_slow_disks(uint64_t seed) {
  Plan plan = draw_plan(seed);
  Random random(mix(seed, 0xd15c5));
  // No single call may take a whole timeout, or nobody could tell it from one that hangs.
  const Rate slowest = Rate::from_bits_per_second(8.0 * kChunkBytes / to_seconds(plan.timeout / 4));
  const auto draw_rate = [&] {
    const Rate rate = plan.scenario.settings.link_rate * one_of(random, {0.05, 0.25, 1.0});
    return rate.time_for(kChunkBytes) < slowest.time_for(kChunkBytes) ? rate : slowest;
  };
  plan.disks.access = between(random, 2, 12) * plan.round_trip;
  plan.disks.transfer = draw_rate();
  plan.disks.digest = draw_rate();
  return plan;
}

}  // namespace weft::soak
