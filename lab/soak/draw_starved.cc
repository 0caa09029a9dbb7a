#include <fmt/format.h>

#include "core/settings/timing.h"
#include "lab/scenario/starvation.h"
#include "lab/sim/simulation.h"
#include "lab/soak/draws.h"
#include "lab/soak/plan.h"

namespace weft::soak {
namespace {

constexpr uint64_t kStarvedStream = 0x57a2;

// Half of the fabrics are hardware. The others are the testbed's: switches are processes, and a
// hop takes about as long as a busy process sleeps.
void draw_fabric_with_processors(Plan& plan, Random& random) {
  Settings& settings = plan.scenario.settings;
  SimulatedDelays& delays = plan.scenario.delays;
  settings.shape = {between(random, 2, 6), between(random, 2, 8), between(random, 2, 5)};
  settings.payload_bytes = one_of(random, {4096, 8896});
  const bool is_software = random.chance(0.5);
  const double rate =
      is_software ? one_of(random, {250e6, 1e9, 2.5e9}) : one_of(random, {25e9, 100e9, 400e9});
  settings.link_rate = Rate::from_bits_per_second(rate);
  delays.link_delay = is_software ? 400us + up_to(random, 1ms) : 1us;

  const Duration cost = scaled(settings.packet_time(), one_of(random, {0.2, 0.5, 1.5, 5.0, 15.0}));
  delays.driver = {
      .receive_cost = cost, .receive_ring = one_of(random, {512, 2048}), .send_cost = cost};
  // A leaf handles each packet of its hosts, and has from an eighth of a core for each to a whole.
  if (is_software) {
    delays.switch_cost =
        scaled(cost, one_of(random, {1.0, 2.0, 8.0}) / 4 / settings.shape.hosts_per_leaf);
  }
  plan.round_trip = Timing(sim::settings_in_simulation(plan.scenario)).round_trip;
  delays.control_delay = delays.link_delay + spread_up_to(random, 2 * plan.round_trip);
  plan.disks = {plan.round_trip, settings.link_rate * 4};
  plan.fault_phase_ends = between(random, 100, 400) * plan.round_trip;
  plan.timeout = 20000 * plan.round_trip;
}

// A switch that is hardware has no processor to lose.
std::string draw_starved_nodes(const Plan& plan, Random& random) {
  const Shape& shape = plan.shape();
  const int rack = between(random, 0, shape.leaves - 1);
  const bool has_software_switches = plan.scenario.delays.switch_cost > 0s;
  switch (random.below(has_software_switches ? 6 : 3)) {
    case 0:
      return fmt::format("host{}", random.below(shape.hosts()));
    case 1:
      return fmt::format("{}-{}", shape.host_at(rack, 0), shape.host_at(rack + 1, 0) - 1);
    case 2:
      return fmt::format("0-{}", shape.hosts() - 1);
    case 3:
      return fmt::format("rack0-{}", shape.leaves - 1);
    default:
      return fmt::format("rack{}", rack);
  }
}

Fault draw_starvation(const Plan& plan, Random& random) {
  Fault fault{.kind = FaultKind::kStarve};
  fault.starved_as_written = draw_starved_nodes(plan, random);
  fault.starved = *parse_starved(fault.starved_as_written, plan.shape());
  fault.at = up_to(random, plan.fault_phase_ends / 3);
  fault.until = plan.fault_phase_ends - up_to(random, plan.fault_phase_ends / 3);
  fault.share = one_of(random, {0.05, 0.2, 0.4, 0.8});
  fault.freeze = spread_up_to(random, 64 * plan.round_trip);
  return fault;
}

}  // namespace

Plan draw_starved_plan(uint64_t seed) {
  Random random(mix(seed, kStarvedStream));
  Plan plan;
  plan.scenario.seed = seed;
  plan.is_only_overloaded = true;
  draw_fabric_with_processors(plan, random);
  draw_work(plan, random, /*scale=*/one_of(random, {1, 4, 16}));
  for (int count = between(random, 1, 2); count > 0; --count) {
    plan.scenario.faults.push_back(draw_starvation(plan, random));
    plan.faults_end = std::max(plan.faults_end, plan.scenario.faults.back().until);
  }
  for (Session& session : plan.recovery_phase) {
    session.start = (kRoundTripsToSettle + kRoundTripsOfQuiet + 2) * plan.round_trip;
  }
  return plan;
}

}  // namespace weft::soak
