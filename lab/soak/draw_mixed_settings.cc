#include "lab/sim/simulation.h"
#include "lab/soak/draws.h"
#include "lab/soak/plan.h"

namespace weft::soak {
namespace {

constexpr int kFewestMixedHosts = 4;  // With fewer, most patterns are the same.

Settings draw_other_settings(const Plan& plan, Random& random) {
  Settings settings = sim::settings_in_simulation(plan.scenario);
  const double factor = one_of(random, {0.1, 0.5, 0.9, 1.1, 2.0, 10.0});
  const int key = between(random, 0, 7);
  if (key == 0) {
    settings.link_rate = settings.link_rate * factor;
  } else if (key == 1) {
    settings.quiet_hop_delay = up_to(random, settings.hop_delay);
  } else if (key == 2) {
    settings.packet_cost = spread_up_to(random, plan.round_trip);
  } else if (key == 3) {
    settings.planned_spines = between(random, 1, 8);
  } else if (key == 4 && factor < 1) {
    settings.cheap_packets = false;
  } else {
    settings.hop_delay = scaled(settings.hop_delay, factor);
  }
  return settings;
}

// Of about the size at which one pattern gives way to another: a few latencies for each host.
Collective draw_call(const Plan& plan, Random& random, const Roster& roster) {
  using enum CollectiveKind;
  constexpr uint64_t kMostSlots = 40;  // For each host, to keep seeds quick.
  const Settings settings = sim::settings_in_simulation(plan.scenario);
  Collective call{.kind = one_of(random, {kAllReduce, kAllReduce, kReduceScatter, kReduceScatter,
                                          kAllGather, kBroadcast}),
                  .algorithm = one_of(random, {Algorithm::kAuto, Algorithm::kTwoLevel}),
                  .root = between(random, 0, roster.ranks() - 1)};
  if (call.kind == kAllGather || call.kind == kBroadcast) call.element = Element::kByte;
  const uint64_t most = std::min(4 * settings.latency_bytes(), kMostSlots * settings.slot_bytes());
  const uint64_t whole = random.below(most * roster.members()) >> one_of(random, {0, 0, 2, 4});
  const bool has_parts = call.kind == kReduceScatter || call.kind == kAllGather;
  call.count = 1 + whole / (has_parts ? roster.ranks() : 1) / size_of(call.element);
  return call;
}

Session draw_mixed_group(const Plan& plan, Random& random) {
  const int hosts = between(random, kFewestMixedHosts, std::min(plan.shape().hosts(), 9));
  Session session = draw_group(plan, random, hosts, between(random, 1, 3), 0);
  session.start = up_to(random, plan.fault_phase_ends * 3 / 4);
  std::map<HostId, Settings> other_settings;
  const Settings other = draw_other_settings(plan, random);
  for (int count = one_of(random, {1, 1, 2, hosts / 2}); count > 0; --count) {
    other_settings[session.hosts()[random.below(hosts)]] = other;
  }
  for (std::shared_ptr<const sim::Task>& each : session.tasks) {
    auto task = std::make_shared<sim::Task>(*each);
    task->collective = draw_call(plan, random, *task->roster);
    task->other_settings = other_settings;
    each = std::move(task);
  }
  return session;
}

}  // namespace

Plan draw_plan_with_mixed_settings(uint64_t seed, int lanes) {
  Plan plan;
  Random random(mix(seed, 0x5e771265));
  while (plan.shape().hosts() < kFewestMixedHosts) {
    plan = {};
    plan.scenario.seed = seed;
    set_lanes(plan, lanes);
    draw_fabric(plan, random);
  }
  draw_work(plan, random);
  plan.fault_phase.clear();
  plan.recovery_phase.resize(1);
  for (int groups = 0; groups < 3; ++groups) {
    plan.fault_phase.push_back(draw_mixed_group(plan, random));
  }
  draw_faults(plan, random);
  add_roll_call(plan.fault_phase.front());
  return plan;
}

}  // namespace weft::soak
