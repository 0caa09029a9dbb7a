#include "lab/soak/draws.h"
#include "lab/soak/plan.h"

namespace weft::soak {

Plan draw_staged_plan(uint64_t seed) {
  constexpr uint64_t kRandomStream = 46;
  Random random(mix(seed, kRandomStream));
  const int lanes = one_of(random, {1, 2, 3});
  Plan plan = seed % 4 == 0   ? draw_uneven_plan(seed)
              : seed % 4 == 1 ? draw_disputed_plan(seed, lanes)
              : seed % 8 == 2 ? draw_inexact_plan(seed / 8)
                              : draw_plan(seed, lanes);
  for (Session& session : plan.fault_phase) {
    if (session.is_file()) continue;
    for (std::shared_ptr<const sim::Task>& each : session.tasks) {
      auto task = std::make_shared<sim::Task>(*each);
      task->is_staged = true;
      each = std::move(task);
    }
  }
  return plan;
}

}  // namespace weft::soak
