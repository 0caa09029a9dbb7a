// Moves a plan to an ordinary IP network.

#include <algorithm>

#include "lab/sim/hashed_network.h"
#include "lab/soak/draws.h"
#include "lab/soak/plan.h"

namespace weft::soak {
namespace {

constexpr uint64_t kHashingStream = 0xec3b;

// A plan may leave one spine that works. So many ports then miss it once in nine million times.
constexpr int kPortsPerSpine = 16;

void hide_switches(Session& session, const Scenario& scenario) {
  const Shape shape = scenario.known_shape();
  std::map<const Roster*, std::shared_ptr<const Roster>> remade;
  const std::vector<std::shared_ptr<const sim::Task>> before = session.tasks;
  for (std::shared_ptr<const sim::Task>& each : session.tasks) {
    std::shared_ptr<const Roster>& roster = remade[each->roster.get()];
    if (!roster) {
      std::vector<HostId> hosts(each->roster->ranks());
      for (int rank = 0; HostId & host : hosts) host = each->roster->host_of(rank++);
      roster = std::make_shared<Roster>(*Roster::make(hosts, shape, each->roster->round_trip()));
    }
    auto task = std::make_shared<sim::Task>(*each);
    task->roster = roster;
    for (auto& [host, settings] : task->other_settings) {
      settings = sim::known_settings(*scenario.hashing, settings);
    }
    each = std::move(task);
  }
}

}  // namespace

Plan with_hashing(Plan plan) {
  Random random(mix(plan.scenario.seed, kHashingStream));
  Settings& settings = plan.scenario.settings;
  Hashing& hashing = plan.scenario.hashing.emplace();
  hashing.has_priority_class = random.chance(0.3);
  hashing.are_racks_known = random.chance(0.5);
  hashing.source_ports = std::min(std::max(one_of(random, {1, Shape::kUsualSourcePorts}),
                                           kPortsPerSpine * settings.shape.spines),
                                  Shape::kMostSourcePorts);
  settings.policy = Settings().policy;

  // Neither drains nor verdicts exist there, and a cabling names no spines.
  if (plan.survivor) plan.survivor->is_drained = false;
  plan.asks_for_exact_verdicts = false;
  plan.recablings.clear();
  for (std::vector<Session>* phase : {&plan.fault_phase, &plan.recovery_phase}) {
    for (Session& session : *phase) hide_switches(session, plan.scenario);
  }
  return plan;
}

}  // namespace weft::soak
