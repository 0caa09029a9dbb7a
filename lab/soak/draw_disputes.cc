#include <algorithm>
#include <numeric>

#include "core/collective/relief_choice.h"
#include "lab/sim/simulation.h"
#include "lab/soak/draws.h"
#include "lab/soak/plan.h"

namespace weft::soak {
namespace {

constexpr int kFewestHosts = 3;  // Two have nobody to hand their work to.

// `details` draws how slow the hosts are, and whether the relief is a change to an earlier one.
Relief draw_relief(Random& random, Random& details, const sim::Task& task) {
  const int members = task.roster->members();
  std::vector<int> slow(members);
  std::iota(slow.begin(), slow.end(), 0);
  random.shuffle(slow);
  slow.resize(between(random, 0, members / 2));
  HostRates rates(members, kFullRate);
  for (const int position : slow) {
    rates[position] = static_cast<uint8_t>(one_of(details, {25, 50, 75, 75}));
  }
  if (task.opinions.empty() || details.chance(0.3)) return Relief::of(rates);

  const Relief& earlier = task.opinions[details.below(task.opinions.size())];
  const size_t epoch =
      details.below(std::clamp<size_t>(earlier.epochs.size(), 1, Relief::kMostEpochs - 1));
  Relief changed = earlier.changed_at(epoch, one_of(details, {1, 1, 2, 3, 5, 9}), rates);
  return std::ranges::count(changed.rates(members), kFullRate) > 0 ? changed : earlier;
}

Session draw_disputing_group(const Plan& plan, Random& random) {
  const Settings settings = sim::settings_in_simulation(plan.scenario);
  const int hosts = between(random, kFewestHosts, plan.shape().hosts());
  Session session = draw_group(plan, random, hosts, between(random, 1, 4), 0);
  session.start = up_to(random, plan.fault_phase_ends / 4);
  for (std::shared_ptr<const sim::Task>& each : session.tasks) {
    auto task = std::make_shared<sim::Task>(*each);
    Collective& call = task->collective = {.count = 1 + random.below(settings.slot_bytes())};
    while (!may_relieve(call, *task->roster, settings)) call.count += 1 + random.below(call.count);
    call.count *= one_of(random, {1, 1, 3});
    Random details(task->data_seed);
    // With none, the hosts go by what they measure, and by what news of it has reached them.
    for (int count = one_of(random, {0, 2, 3, 3, 5}); count > 0; --count) {
      task->opinions.push_back(draw_relief(random, details, *task));
    }
    std::ranges::sort(task->opinions);
    each = std::move(task);
  }
  return session;
}

// Restarts, and cables that slow down or lose packets, all while the group is likely to be at work.
void draw_faults_in_dispute(Plan& plan, Random& random, const Session& session) {
  using enum FaultKind;
  for (int count = between(random, 1, 10); count > 0; --count) {
    const NodeId host = NodeId::host(session.hosts()[random.below(session.hosts().size())]);
    Fault fault{.kind = one_of(random, {kKill, kKill, kKill, kDegrade, kLoss})};
    const Duration room = plan.fault_phase_ends * 7 / 8 - session.start;
    fault.at =
        session.start + (random.chance(0.5) ? spread_up_to(random, room) : up_to(random, room));
    const Duration longest = fault.kind == kKill ? 16 * plan.round_trip : 4 * plan.fault_phase_ends;
    fault.until = std::min(fault.at + spread_up_to(random, longest), plan.fault_phase_ends);
    if (fault.is_on_link()) {
      const Link up{host, plan.shape().neighbour(host, 0)};
      fault.links = {random.chance(0.5) ? up : up.reversed()};
      fault.share = one_of(random, {0.25, 0.5});
    } else {
      fault.node = host;
    }
    plan.scenario.faults.push_back(fault);
  }
}

}  // namespace

void draw_work_around(Plan& plan, Random& random, Session (*draw_session)(const Plan&, Random&)) {
  draw_work(plan, random);
  std::erase_if(plan.fault_phase, [](const Session& session) { return !session.is_file(); });
  plan.fault_phase.push_back(draw_session(plan, random));
  draw_faults_in_dispute(plan, random, plan.fault_phase.back());
  draw_faults(plan, random);
  draw_group_behaviour(plan);
  draw_rough_world(plan);
}

Plan draw_disputed_plan(uint64_t seed, int lanes) {
  Plan plan;
  Random random(mix(seed, 5));
  while (plan.shape().hosts() < kFewestHosts) {
    plan = {};
    plan.scenario.seed = seed;
    set_lanes(plan, lanes);
    draw_fabric(plan, random);
  }
  draw_work_around(plan, random, draw_disputing_group);
  // With no roll calls, ranks that come back get as far as disputing, and so test the sponsors.
  return plan;
}

}  // namespace weft::soak
