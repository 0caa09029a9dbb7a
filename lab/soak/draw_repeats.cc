#include <algorithm>

#include "lab/soak/draws.h"
#include "lab/soak/plan.h"

namespace weft::soak {
namespace {

// Mostly the same call as before, so that tickets are used, and now and then wasted.
void repeat_small_calls(const Plan& plan, Random& random, Session& session) {
  using enum Algorithm;
  sim::Task task = *session.tasks.front();
  const uint64_t slot_bytes = plan.scenario.settings.slot_bytes();
  session.tasks.clear();
  for (int count = between(random, 3, 24); count > 0; --count) {
    if (session.tasks.empty() || random.chance(0.1)) {
      task.collective = {.count = 1 + random.below(slot_bytes / sizeof(float))};
      if (task.collective.count % 3 == 0) task.collective.count *= 4;  // Up to four slots.
      task.collective.algorithm =
          one_of(random, {kAuto, kRecursiveDoubling, kRecursiveDoubling, kCirculant, kRing});
      if (task.collective.count % 5 == 0) task.collective.kind = CollectiveKind::kAllToAll;
      if (random.chance(0.1)) task.collective = {.kind = CollectiveKind::kBarrier};
    }
    task.id.sequence = session.tasks.size();
    task.data_seed = random.next();
    session.tasks.push_back(std::make_shared<sim::Task>(task));
  }
  session.start /= 2;
}

// One host names another algorithm for one call. Its packets may look just like the others', and
// only the tickets' fingerprints then keep the call from succeeding.
void add_subtle_disagreement(Random& random, Session& session) {
  const auto is_send = [](const auto& task) { return queue_of(task->id.sequence) != 0; };
  if (session.is_file() || session.hosts().size() < 2 || !session.other_calls.empty() ||
      std::ranges::any_of(session.tasks, is_send)) {
    return;
  }
  std::vector<Collective> calls;
  for (const auto& task : session.tasks) calls.push_back(task->collective);
  Collective& call = calls[random.below(calls.size())];
  if (call.algorithm != Algorithm::kRecursiveDoubling) return;
  call.algorithm = Algorithm::kAuto;
  session.other_calls[session.hosts()[random.below(session.hosts().size())]] = calls;
}

// Many racks of hosts whose packets are cheap. Their small tensors go by exchanges in several
// rounds, and the next larger by two levels, in pieces that are shorter than a slot.
Plan draw_plan_on_many_racks(uint64_t seed) {
  Plan plan;
  Random random(mix(seed, 8));
  const auto is_quick = [](const Scenario& scenario) {
    return scenario.settings.packet_time() < 400ns &&
           scenario.delays.link_delay <= scenario.settings.packet_time();
  };
  do {
    plan = {};
    plan.scenario.seed = seed;
    draw_fabric(plan, random);
  } while (!is_quick(plan.scenario));
  Settings& settings = plan.scenario.settings;
  settings.shape.leaves = between(random, 6, 10);
  settings.shape.hosts_per_leaf = between(random, 3, 5);
  draw_work(plan, random);

  const int absent = random.chance(0.5) ? 0 : between(random, 1, 8);
  Session session =
      draw_group(plan, random, plan.shape().hosts() - absent, between(random, 2, 6), 1);
  const uint64_t slots = one_of(random, {1, 1, 8, 12});
  const Collective call{.count = 1 + random.below(slots * settings.slot_bytes() / sizeof(float))};
  for (std::shared_ptr<const sim::Task>& each : session.tasks) {
    auto task = std::make_shared<sim::Task>(*each);
    task->collective = call;
    each = std::move(task);
  }
  session.start = up_to(random, plan.fault_phase_ends / 2);
  plan.fault_phase.front() = std::move(session);
  draw_faults(plan, random);
  draw_group_behaviour(plan);
  draw_rough_world(plan);
  return plan;
}

}  // namespace

Plan draw_repetitive_plan(uint64_t seed) {
  Plan plan;
  plan.scenario.seed = seed;
  Random random(mix(seed, 6));
  draw_fabric(plan, random);
  draw_work(plan, random);
  for (Session& session : plan.fault_phase) {
    if (!session.is_file()) repeat_small_calls(plan, random, session);
  }
  draw_faults(plan, random);
  draw_group_behaviour(plan);
  for (Session& session : plan.fault_phase) {
    if (random.chance(0.15)) add_subtle_disagreement(random, session);
  }
  draw_rough_world(plan);
  add_roll_calls(plan);
  return plan;
}

Plan draw_plan_with_small_costs(uint64_t seed) {
  if (seed % 8 == 5) return draw_plan_on_many_racks(seed);
  Plan plan = seed % 4 == 0 ? draw_disputed_plan(seed, 1) : draw_repetitive_plan(seed);
  Random random(mix(seed, 7));
  Settings& settings = plan.scenario.settings;
  settings.packet_cost = spread_up_to(random, plan.round_trip);
  settings.shared_cores = one_of(random, {0, 1, 1, 4});
  for (Session& session : plan.fault_phase) {
    if (session.is_file() || !session.other_calls.empty()) continue;
    const Roster& usual = *session.tasks.front()->roster;
    std::vector<HostId> hosts(usual.ranks());
    for (int rank = 0; rank < usual.ranks(); ++rank) hosts[rank] = usual.host_of(rank);
    const auto roster = std::make_shared<const Roster>(
        *Roster::make(hosts, plan.shape(), spread_up_to(random, 16 * plan.round_trip)));
    for (std::shared_ptr<const sim::Task>& each : session.tasks) {
      auto task = std::make_shared<sim::Task>(*each);
      task->roster = roster;
      task->collective.algorithm = Algorithm::kAuto;
      each = std::move(task);
    }
  }
  return plan;
}

}  // namespace weft::soak
