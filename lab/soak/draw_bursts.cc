#include "core/settings/driver_state.h"
#include "core/wire/packet.h"
#include "lab/soak/draws.h"
#include "lab/soak/plan.h"

namespace weft::soak {
namespace {

constexpr uint64_t kBurstStream = 0xb0257;

}  // namespace

SimulatedDriver draw_driver(const Settings& settings, Random& random) {
  // A socket's message holds 64 KiB. Shaped kernel switches take runs of four, and bypass needs
  // none.
  const int in_message =
      std::min(UINT16_MAX / (settings.payload_bytes + kHeaderBytes), kLongestBurst);
  const int run = one_of(random, {1, 1, 4, in_message, in_message});
  return {.burst_length = std::max(run, one_of(random, {2, 16, kLongestBurst, kLongestBurst})),
          .run_length = run,
          .receive_cost = scaled(settings.packet_time(), one_of(random, {0.2, 0.5, 0.9, 1.5, 3.0})),
          .receive_ring = one_of(random, {128, 512, 2048})};
}

Plan draw_plan_with_bursts(uint64_t seed, int lanes) {
  Random random(mix(seed, kBurstStream));
  if (seed % 2 == 0) {
    // Such drivers also announce small calls, which must be safe where hosts disagree.
    Plan plan =
        seed % 4 == 0 ? draw_plan_with_mixed_settings(seed, lanes) : draw_repetitive_plan(seed);
    plan.scenario.delays.driver = draw_driver(plan.scenario.settings, random);
    return plan;
  }
  Plan plan;
  plan.scenario.seed = seed;
  set_lanes(plan, lanes);
  draw_fabric(plan, random, {4096, 8896});
  plan.scenario.delays.driver = draw_driver(plan.scenario.settings, random);
  draw_work(plan, random, /*scale=*/one_of(random, {1, 4}));  // A burst needs a long range.
  draw_faults(plan, random);
  return with_troubles(std::move(plan));
}

}  // namespace weft::soak
