#include <algorithm>

#include "lab/soak/draws.h"
#include "lab/soak/plan.h"

namespace weft::soak {
namespace {

constexpr uint64_t kRecablingStream = 24;

// Any of the spare leaf's hosts may go, and any cable to a spine but the spared one.
Topology draw_topology(const Plan& plan, Random& random) {
  const Shape& shape = plan.shape();
  Topology topology = Topology::fully_cabled(shape);
  const NodeId spare_leaf = NodeId::leaf(shape.leaves - 1);
  for (const Link cable : topology.cables()) {
    const bool may_go =
        cable.to.is_host() ? cable.from == spare_leaf : cable.to.index() != plan.spared_spine;
    if (may_go && random.chance(cable.to.is_host() ? 0.3 : 0.1)) {
      topology.remove_cable(cable.from, cable.to);
    }
  }
  const int spine = between(random, 0, shape.spines - 1);
  if (spine != plan.spared_spine && random.chance(0.5)) topology.remove_node(NodeId::spine(spine));
  if (random.chance(0.4)) topology.remove_node(spare_leaf);
  return topology;
}

// It comes back as a new machine would, whether or not the cabling has it then.
void replace_spare_host(Plan& plan, Random& random) {
  const Shape& shape = plan.shape();
  const HostId host = shape.host_at(shape.leaves - 1, between(random, 0, shape.hosts_per_leaf - 1));
  Fault fault{.kind = FaultKind::kKill, .node = NodeId::host(host)};
  fault.at = up_to(random, plan.fault_phase_ends);
  fault.until = fault.at + up_to(random, plan.fault_phase_ends - fault.at) + 1ns;
  fault.disk = DiskFate::kEmpty;
  plan.scenario.faults.push_back(fault);
}

}  // namespace

void draw_recablings(Plan& plan) {
  Random random(mix(plan.scenario.seed, kRecablingStream));
  const bool loses_controller = std::ranges::any_of(plan.scenario.faults, [](const Fault& fault) {
    return fault.node.is_controller() && fault.until == kForever;
  });
  if (!random.chance(0.2) || !plan.spared_spine || loses_controller) return;

  Shape& shape = plan.scenario.settings.shape;
  ++shape.leaves;
  std::vector<Duration> times(between(random, 2, 6));
  for (Duration& time : times) time = up_to(random, plan.fault_phase_ends);
  std::ranges::sort(times);
  for (const Duration time : times) plan.recablings.push_back({time, draw_topology(plan, random)});
  plan.recablings.back().topology = Topology::fully_cabled(shape);
  uint32_t number = 0;
  for (Recabling& each : plan.recablings) each.topology.set_version({.number = ++number});
  if (random.chance(0.5)) replace_spare_host(plan, random);

  Session with_new_hosts = draw_group(plan, random, shape.hosts(), 1, 100);
  auto task = std::make_shared<sim::Task>(*with_new_hosts.tasks.front());
  task->timeout = plan.recovery_phase.front().tasks.front()->timeout;
  with_new_hosts.tasks = {task};
  plan.recovery_phase.push_back(with_new_hosts);
}

bool Plan::has_lacked(Link link, Duration time) const {
  return std::ranges::any_of(recablings, [&](const Recabling& each) {
    return each.at <= time && !each.topology.has_cable(link.from, link.to);
  });
}

}  // namespace weft::soak
