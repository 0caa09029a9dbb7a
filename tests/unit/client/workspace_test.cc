#include <gtest/gtest.h>

#include <numeric>

#include "client/workspace.h"
#include "core/collective/relief_choice.h"
#include "lab/sim/uneven_counts.h"
#include "unit/collective/trial.h"

namespace weft::clients::workspace_test {
namespace {

// The library lends memory without planning, so its bound must hold for whatever the daemon plans.
TEST(Workspace, HoldsTheScratchOfEveryPlan) {
  using enum CollectiveKind;
  for (uint64_t seed = 0; seed < 7500; ++seed) {
    Trial trial(seed % 3 == 0 ? kReduceScatter : kAllReduce,
                seed < 4500 ? static_cast<Algorithm>(seed % 7) : Algorithm::kAuto, seed);
    Random& random = trial.random;
    Settings& settings = trial.settings;
    settings.payload_bytes = 1024 << random.below(6);
    settings.link_rate = Rate::from_bits_per_second(1e9 * (1 << random.below(13)));
    settings.lanes = 1 << random.below(4);
    const HostId self = trial.hosts[0];
    if (random.chance(0.3)) trial.hosts.insert(trial.hosts.end(), 40, self);
    const Roster roster = roster_of(trial.hosts, settings);
    Collective& call = trial.collective;
    call.element = static_cast<Element>(random.below(7));
    call.count = random.below(uint64_t{1} << random.below(22));
    if (seed >= 3000 && seed < 4500) {
      call.kind = seed % 2 == 0 ? kReduce : kReduceScatter;
      call.element = static_cast<Element>(random.below(13));
      if (call.kind == kReduceScatter) sim::draw_counts(call, roster, random);
    }

    Relief relief;
    while (may_relieve(call, roster, settings) && random.chance(0.8)) {
      relief = draw_change(relief, roster, random);
    }
    const Schedule schedule = *plan(call, roster, self, settings, relief);
    const uint64_t words = schedule.sponsor
                               ? 2 * most_streams_with_relief(roster.members(), settings.lanes)
                               : schedule.incoming.size() + schedule.outgoing.size();
    ASSERT_LT(
        schedule.scratch_bytes + words * sizeof(uint64_t),
        workspace_bytes(call, roster, buffer_sizes(call, roster, 0), make_welcome(self, settings)))
        << describe(call, roster) << ", seed " << seed;
  }
}

TEST(Workspace, HoldsTheTokensThatARootGathers) {
  for (const int members : {3, 300, 4096}) {
    Settings settings;
    settings.shape = {.leaves = members, .spines = 2, .hosts_per_leaf = 1};
    settings.link_rate = Rate::from_bits_per_second(400e9);
    std::vector<HostId> hosts(members);
    std::iota(hosts.begin(), hosts.end(), 0);
    const Roster roster = roster_of(hosts, settings);
    Collective call{.kind = CollectiveKind::kUnevenGather, .element = Element::kInt32};
    call.pair_counts[0] = {{1}, std::vector<uint64_t>(members, 1)};
    const Schedule schedule =
        *plan(call, roster, 0, settings, {}, Finish::kOnceAllAgreeThroughRoot);
    const uint64_t words = schedule.incoming.size() + schedule.outgoing.size();
    ASSERT_LT(
        schedule.scratch_bytes + words * sizeof(uint64_t),
        workspace_bytes(call, roster, buffer_sizes(call, roster, 0), make_welcome(0, settings)));
  }
}

}  // namespace
}  // namespace weft::clients::workspace_test
