// Spreads a plan for one plane over several, and adds the faults that only they can survive.

#include <algorithm>

#include "lab/soak/draws.h"
#include "lab/soak/plan.h"

namespace weft::soak {
namespace {

constexpr uint64_t kPlanesStream = 0x91a4e5;

Fault moved_to(int plane, Fault fault, const Shape& shape) {
  const auto move = [&](NodeId& node) {
    if (node.is_leaf()) node = NodeId::leaf(shape.leaf_at(plane, node.index()));
    if (node.is_spine()) node = NodeId::spine(shape.spine_at(plane, node.index()));
  };
  move(fault.node);
  for (Link& link : fault.links) {
    move(link.from);
    move(link.to);
  }
  return fault;
}

// Some faults strike every plane, so that hosts are still cut off, and links still choked.
void spread_faults(Plan& plan, Random& random) {
  const Shape& shape = plan.shape();
  for (const Fault& fault : std::exchange(plan.scenario.faults, {})) {
    const bool is_everywhere = !fault.directions(shape).empty() && random.chance(0.4);
    const int drawn = between(random, 0, shape.planes - 1);
    for (int plane = 0; plane < shape.planes; ++plane) {
      if (plane != drawn && !is_everywhere) continue;
      plan.scenario.faults.push_back(moved_to(plane, fault, shape));
    }
  }
}

// On a port of a host that has work, on its leaf or on the whole plane.
Fault draw_fault_in(int plane, const Plan& plan, Random& random) {
  using enum FaultKind;
  const Session& session = plan.fault_phase[random.below(plan.fault_phase.size())];
  const NodeId host = NodeId::host(session.hosts()[random.below(session.hosts().size())]);
  const Link cable = plan.shape().link_from(host, plane);
  Fault fault{.kind = one_of(random, {kDown, kFlap, kBlackhole, kLoss, kCorrupt, kDegrade, kKill,
                                      kKill, kPause})};
  fault.at = std::min(session.start + spread_up_to(random, plan.fault_phase_ends / 2),
                      plan.fault_phase_ends * 7 / 8);
  if (random.chance(0.4)) {
    fault.until =
        std::min(fault.at + spread_up_to(random, 2 * plan.fault_phase_ends), plan.faults_end);
  }
  if (fault.is_on_node()) {
    fault.node = random.chance(0.6) ? cable.to : NodeId::plane(plane);
    return fault;
  }
  fault.links = {cable, cable.reversed()};
  if (random.chance(0.5)) fault.links.erase(fault.links.begin() + between(random, 0, 1));
  if (fault.kind == kFlap) fault.period = spread_up_to(random, 60 * plan.round_trip);
  if (fault.kind >= kLoss) fault.share = one_of(random, {0.05, 0.1, 0.3, 0.6});
  return fault;
}

}  // namespace

Plan draw_plan_with_planes(uint64_t seed) {
  Random random(mix(seed, kPlanesStream));
  const int lanes = one_of(random, {1, 1, 2, 3});
  Plan plan = random.chance(0.1) ? draw_plan_with_bursts(seed, lanes) : draw_plan(seed, lanes);
  add_planes(plan, random);
  return plan;
}

void add_planes(Plan& plan, Random& random) {
  const int planes = plan.scenario.settings.shape.planes = one_of(random, {2, 2, 2, 3, 3, 4, 5, 8});
  plan.recablings.clear();  // Those are cablings of one plane.
  spread_faults(plan, random);

  // One plane is spared, so that any two hosts keep one in common.
  const int spared = between(random, 0, planes - 1);
  for (int count = one_of(random, {1, 1, 2, 3, 5}); count > 0; --count) {
    const int plane = (spared + between(random, 1, planes - 1)) % planes;
    Fault fault = draw_fault_in(plane, plan, random);
    for (const NodeId node : plan.shape().switches_of(fault.node)) {
      fault.node = node;
      plan.scenario.faults.push_back(fault);
    }
  }
}

}  // namespace weft::soak
