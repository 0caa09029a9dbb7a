#include <algorithm>
#include <array>
#include <vector>

#include "core/wire/packet.h"
#include "lab/soak/draws.h"
#include "lab/soak/plan.h"

namespace weft::soak {
namespace {

enum class Harm : uint8_t { kBlackhole, kWrongMtu, kStuckDataQueue, kCrawl, kDelay, kLoss, kFlap };

// Wide fabrics take long to simulate, so they are rare.
void draw_fabric_with_a_choice(Plan& plan, Random& random) {
  Settings& settings = plan.scenario.settings;
  do {
    settings.shape = {};
    settings.paths_in_use = 0;
    draw_fabric(plan, random);
  } while (plan.shape().leaves < 2 || plan.shape().spines < 2 || plan.has_outage);
  if (random.chance(0.04)) {
    settings.shape = {between(random, 2, 3), one_of(random, {32, 32, 65, 130}),
                      between(random, 1, 2)};
  }
  if (random.chance(0.1)) settings.policy = policy_names()[random.below(policy_names().size())];
}

std::vector<Harm> draw_harms(Random& random) {
  using enum Harm;
  std::vector<Harm> harms{kBlackhole};
  for (const auto& more : {std::array{kWrongMtu, kWrongMtu}, std::array{kCrawl, kCrawl},
                           std::array{kDelay, kDelay}, std::array{kLoss, kFlap}}) {
    if (random.chance(0.5)) harms.insert(harms.end(), more.begin(), more.end());
  }
  if (random.chance(0.25)) harms.insert(harms.end(), 2, kStuckDataQueue);
  if (random.chance(0.5)) return {harms[random.below(harms.size())]};
  return harms;
}

Fault draw_lasting_fault(const Plan& plan, Random& random, Harm harm) {
  Fault fault{.kind = FaultKind::kBlackhole};
  switch (harm) {
    case Harm::kBlackhole:
      break;
    case Harm::kWrongMtu:
      fault.over = between(random, 100, kHeaderBytes - 1 + plan.scenario.settings.slot_bytes());
      break;
    case Harm::kStuckDataQueue:
      fault.data_only = true;
      break;
    case Harm::kCrawl:
      fault.kind = FaultKind::kDegrade;
      fault.share = one_of(random, {0.05, 0.01, 0.003, 0.001});
      break;
    case Harm::kDelay:
      fault.kind = FaultKind::kReorder;
      fault.share = one_of(random, {0.3, 0.9, 1.0});
      fault.delay = spread_up_to(random, 400 * plan.round_trip);
      break;
    case Harm::kLoss:
      fault.kind = FaultKind::kLoss;
      fault.share = one_of(random, {0.5, 0.9, 0.99});
      fault.by_size = random.chance(0.5);
      break;
    case Harm::kFlap:
      fault.kind = FaultKind::kFlap;
      fault.period = spread_up_to(random, 300 * plan.round_trip);
      break;
  }
  return fault;
}

// The survivor may have had a passing fault, and so be labelled failed.
void add_past_fault(Plan& plan, Random& random, Link link) {
  Fault fault{.kind = FaultKind::kBlackhole, .links = {link}};
  fault.at = up_to(random, plan.fault_phase_ends / 2);
  fault.until = std::min(plan.fault_phase_ends, fault.at + up_to(random, plan.fault_phase_ends));
  plan.scenario.faults.push_back(fault);
}

void draw_link_faults(Plan& plan, Random& random) {
  const std::vector<Harm> harms = draw_harms(random);
  const double density = one_of(random, {0.15, 0.5, 1.0});
  const double density_of_past_faults = one_of(random, {0.0, 0.3});
  const Duration latest = plan.fault_phase_ends * 3 / 4;
  const bool are_at_once = random.chance(0.5);
  const Duration common = up_to(random, latest);
  for (int spine = 0; spine < plan.shape().spines; ++spine) {
    for (int leaf = 0; leaf < plan.shape().leaves; ++leaf) {
      for (const Link link : {Link::up(leaf, spine), Link::down(spine, leaf)}) {
        if (spine == plan.survivor->spine) {
          if (random.chance(density_of_past_faults)) add_past_fault(plan, random, link);
        } else if (random.chance(density)) {
          Fault fault = draw_lasting_fault(plan, random, harms[random.below(harms.size())]);
          fault.links = {link};
          fault.at = are_at_once ? common : up_to(random, latest);
          plan.scenario.faults.push_back(fault);
        }
      }
    }
  }
}

void add_restart(Plan& plan, Random& random) {
  Fault fault{.kind = FaultKind::kKill, .node = NodeId::host(random.below(plan.shape().hosts()))};
  fault.at = up_to(random, plan.fault_phase_ends * 3 / 4);
  fault.until = std::min(plan.fault_phase_ends,
                         fault.at + plan.round_trip + up_to(random, 10 * plan.round_trip));
  plan.scenario.faults.push_back(fault);
  plan.wall_clock_error = one_of<Duration>(random, {0s, 1ms, 24h});
}

}  // namespace

Plan draw_plan_with_one_survivor(uint64_t seed, int lanes, bool exact_verdicts) {
  Plan plan;
  plan.asks_for_exact_verdicts = exact_verdicts;
  plan.scenario.seed = seed;
  set_lanes(plan, lanes);
  Random random(mix(seed, 41));
  draw_fabric_with_a_choice(plan, random);
  draw_work(plan, random);
  for (std::vector<Session>* phase : {&plan.fault_phase, &plan.recovery_phase}) {
    std::erase_if(*phase, [](const Session& session) { return session.is_file(); });
  }
  plan.survivor = {static_cast<SpineId>(random.below(plan.shape().spines)), random.chance(0.25)};
  draw_link_faults(plan, random);
  if (random.chance(0.3)) add_restart(plan, random);
  plan.faults_end = plan.fault_phase_ends;
  return plan;
}

}  // namespace weft::soak
