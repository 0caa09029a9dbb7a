#include "lab/soak/draws.h"
#include "lab/soak/plan.h"

namespace weft::soak {

Plan draw_combined_plan(uint64_t seed) {
  constexpr uint64_t kRandomStream = 0xc0b1;
  Random random(mix(seed, kRandomStream));
  Plan plan = one_of(random, {draw_staged_plan, draw_staged_plan, draw_inexact_plan,
                              draw_inexact_plan, draw_plan_with_small_costs})(seed);
  const bool has_planes = random.chance(0.7);
  if (!has_planes || random.chance(0.5)) {
    plan.scenario.delays.driver = draw_driver(plan.scenario.settings, random);
  }
  if (has_planes) add_planes(plan, random);
  return plan;
}

}  // namespace weft::soak
