#include "lab/network/background_traffic.h"
#include "lab/soak/draws.h"
#include "lab/soak/plan.h"

namespace weft::soak {
namespace {

constexpr uint64_t kRoughWorldStream = 0x7009;

// Makes a fault of the plan into one that small or occasional probes hardly feel.
void make_subtle(Fault& fault, const Plan& plan, Random& random) {
  if (fault.kind == FaultKind::kBlackhole) {
    // An outage must stop all progress, and small packets would be some.
    if (plan.has_outage && fault.links.front().touches_host()) return;
    const int full_packet_bytes = background_packet(plan.scenario.settings).size();
    fault.over = between(random, full_packet_bytes / 2, full_packet_bytes - 1);
  } else if (fault.kind == FaultKind::kLoss && random.chance(0.5)) {
    fault.burst = spread_up_to(random, 4 * plan.round_trip);
  } else if (fault.kind == FaultKind::kLoss || fault.kind == FaultKind::kCorrupt) {
    fault.by_size = true;
  }
}

// On a link that a host of the fault phase sends or receives by. It is over when the fault phase
// is.
Fault draw_background(const Plan& plan, Random& random) {
  const Session& session = plan.fault_phase[random.below(plan.fault_phase.size())];
  const NodeId host = NodeId::host(session.hosts()[random.below(session.hosts().size())]);
  const NodeId spine = NodeId::spine(between(random, 0, plan.shape().spines - 1));
  const Link link{plan.shape().neighbour(host, 0), random.chance(0.25) ? host : spine};
  const Duration at = up_to(random, std::min(session.start, plan.fault_phase_ends / 2));
  return {.kind = FaultKind::kBackground,
          .links = {random.chance(0.5) ? link : link.reversed()},
          .at = at,
          .until = plan.fault_phase_ends - up_to(random, plan.fault_phase_ends / 4),
          .share = one_of(random, {0.1, 0.5, 0.7, 0.85})};
}

}  // namespace

void draw_rough_world(Plan& plan) {
  Random random(mix(plan.scenario.seed, kRoughWorldStream));
  if (random.chance(0.5)) return;

  // The target's rough world has cables of up to 2.5 times the least, and jitter of 0.4 round
  // trips.
  SimulatedDelays& delays = plan.scenario.delays;
  if (random.chance(0.8)) delays.link_delay_spread = up_to(random, 2 * delays.link_delay);
  if (random.chance(0.8)) delays.host_jitter = up_to(random, plan.round_trip / 2);

  for (Fault& fault : plan.scenario.faults) {
    if (random.chance(0.6)) make_subtle(fault, plan, random);
  }
  for (int count = one_of(random, {0, 0, 1, 2, 4}); count > 0; --count) {
    plan.scenario.faults.push_back(draw_background(plan, random));
  }
}

}  // namespace weft::soak
