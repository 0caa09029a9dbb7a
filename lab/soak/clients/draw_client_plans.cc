// The fabrics and faults under which the real client runs.

#include <algorithm>

#include "lab/sim/simulation.h"
#include "lab/soak/clients/client_run.h"
#include "lab/soak/draws.h"

namespace weft::soak {
namespace {

using enum FaultKind;

constexpr uint64_t kCombinedStream = 0xc11e27;
constexpr Duration kTimeout = 2s;
constexpr Duration kLatestFault = 150ms;  // Most work takes about as long.
constexpr Duration kLongestHarmlessOutage = 200ms;

// The library's and the sessions' intervals are fixed, so the fabric is as slow as a testbed.
Plan slow_fabric(uint64_t seed, const Shape& shape) {
  Plan plan{.fault_phase_ends = kLatestFault, .timeout = kTimeout};
  plan.scenario.seed = seed;
  Settings& settings = plan.scenario.settings;
  settings.shape = shape;
  settings.link_rate = Rate::from_bits_per_second(100e6);
  settings.payload_bytes = 1024;
  plan.scenario.delays.link_delay = 100us;
  plan.round_trip = sim::settings_in_simulation(plan.scenario).base_round_trip();
  return plan;
}

NodeId draw_host(const Shape& shape, Random& random) {
  return NodeId::host(static_cast<HostId>(random.below(shape.hosts())));
}

// Hosts that are dead, paused or cut off for a while.
void add_outages(Plan& plan, Random& random) {
  for (uint64_t left = random.below(5); left > 0; --left) {
    Fault fault{.at = up_to(random, kLatestFault)};
    const Duration longest = random.chance(0.08) ? 2 * kTimeout : kLongestHarmlessOutage;
    fault.until = fault.at + up_to(random, longest);
    plan.has_outage |= fault.until - fault.at > kLongestHarmlessOutage;
    plan.faults_end = std::max(plan.faults_end, fault.until);
    const NodeId host = draw_host(plan.shape(), random);
    if (random.chance(0.7)) {
      fault.kind = random.chance(0.7) ? kKill : kPause;
      fault.node = host;
      plan.scenario.faults.push_back(fault);
      continue;
    }
    fault.kind = kBlackhole;
    for (Port port = 0; port < plan.shape().planes; ++port) {
      fault.links = {plan.shape().link_from(host, port)};
      plan.scenario.faults.push_back(fault);
    }
  }
}

// It may last for good, and excuses no failure: the first plane's hosts' cables are only made slow
// or unreliable, and its first spine is spared.
Fault draw_survivable_fault(const Plan& plan, Random& random) {
  const Shape& shape = plan.shape();
  Fault fault{.at = spread_up_to(random, kLatestFault)};
  if (random.chance(0.4)) {
    fault.until = fault.at + spread_up_to(random, 2 * kLatestFault);
  }
  const int plane = between(random, 0, shape.planes - 1);
  Link cable = shape.link_from(draw_host(shape, random), plane);
  if (random.chance(0.4)) {
    cable = shape.link_from(cable.to, shape.hosts_per_leaf + between(random, 1, shape.spines - 1));
  }
  const bool may_cut = plane != kFirstPlane || !cable.touches_host();
  fault.kind = may_cut && random.chance(0.7)
                   ? one_of(random, {kDown, kFlap, kBlackhole, kKill})
                   : one_of(random, {kLoss, kCorrupt, kDuplicate, kReorder, kDegrade, kDegrade});
  if (fault.kind == kKill) {
    fault.node = cable.to;
    return fault;
  }
  fault.links = {cable, cable.reversed()};
  if (random.chance(0.5)) {
    fault.links.erase(fault.links.begin() + between(random, 0, 1));
  }
  if (fault.kind == kFlap) {
    fault.period = spread_up_to(random, 60 * plan.round_trip);
  } else if (fault.kind == kReorder) {
    fault.delay = spread_up_to(random, 8 * plan.round_trip);
  }
  if (fault.kind >= kLoss) {
    fault.share =
        fault.kind <= kCorrupt ? one_of(random, {0.01, 0.05}) : one_of(random, {0.2, 0.5});
  }
  return fault;
}

}  // namespace

Plan draw_plan_for_clients(uint64_t seed) {
  Random random(seed);
  Plan plan =
      slow_fabric(seed, {.leaves = 2, .spines = 2, .hosts_per_leaf = between(random, 1, 2)});
  add_outages(plan, random);
  return plan;
}

Plan draw_combined_plan_for_clients(uint64_t seed) {
  Random random(mix(seed, kCombinedStream));
  auto shape = one_of<Shape>(random, {{2, 2, 1}, {3, 2, 1}, {2, 3, 2}, {3, 2, 2}});
  shape.planes = one_of(random, {1, 2, 2, 3});
  Plan plan = slow_fabric(seed, shape);
  set_lanes(plan, between(random, 1, 3));
  if (random.chance(0.5)) {
    plan.scenario.delays.driver = draw_driver(plan.scenario.settings, random);
  }
  add_outages(plan, random);
  for (int left = between(random, 0, 3); left > 0; --left) {
    plan.scenario.faults.push_back(draw_survivable_fault(plan, random));
  }
  return plan;
}

}  // namespace weft::soak
