// How `auto` adapts an all-reduce: to what packets and round trips cost, and to slow cables.

#include <gmock/gmock.h>

#include <algorithm>
#include <map>

#include "core/collective/relief_choice.h"
#include "unit/collective/trial.h"

namespace weft {
namespace {

using enum CollectiveKind;

TEST(AutoAllReduce, ReckonsWithQuietHostsForASmallTensor) {
  Settings settings{
      .shape = {8, 8, 8}, .link_rate = Rate::from_bits_per_second(250e6), .hop_delay = 500us};
  const auto bytes_sent = [&] {
    const Schedule schedule =
        *plan({.count = 16 << 10}, roster_of(first_hosts(64), settings), 0, settings);
    uint64_t bytes = 0;
    for (const Stream& stream : schedule.outgoing) bytes += stream.length(settings.slot_bytes());
    return bytes;
  };
  EXPECT_EQ(bytes_sent(), 384 << 10);
  settings.quiet_hop_delay = 50us;
  EXPECT_LT(bytes_sent(), 160 << 10);
}

// As `weft up` sets them for 64 hosts on kernel switches.
Settings on_shared_cores() {
  return {.shape = {8, 8, 8},
          .link_rate = Rate::from_bits_per_second(250e6),
          .hop_delay = 425us,
          .quiet_hop_delay = 50us,
          .packet_cost = 150us,
          .shared_cores = 32};
}

uint64_t packets_of_all(const Collective& collective, const Roster& roster,
                        const Settings& settings) {
  uint64_t bytes = 0;
  for (const HostId host : roster.hosts()) {
    const Schedule schedule = *plan(collective, roster, host, settings);
    for (const Stream& stream : schedule.outgoing) bytes += stream.length(settings.slot_bytes());
  }
  return bytes / settings.slot_bytes();
}

TEST(AutoAllReduce, SendsFewerPacketsWhereTheyAreDear) {
  Settings settings = on_shared_cores();
  const Roster roster = roster_of(first_hosts(64), settings);
  const auto packets = [&](uint64_t bytes) {
    return packets_of_all({.count = bytes / sizeof(float)}, roster, settings);
  };
  EXPECT_EQ(packets(8), 2 * 48 + 16 * 4);  // 16 leaders.
  EXPECT_EQ(packets(4 << 10), 2 * 48 + 16 * 4);
  EXPECT_EQ(packets(16 << 10), 4 * (2 * 56 + 8 * 3));  // Two levels.
  settings.packet_cost = 0s;
  EXPECT_EQ(packets(8), 64 * 6);
  EXPECT_EQ(packets(16 << 10), 4 * 64 * 6);
}

TEST(AutoAllReduce, HeedsAMeasuredRoundTripUnlessItIsFixedOrLarge) {
  const Settings settings{.shape = {8, 8, 8}, .link_rate = Rate::from_bits_per_second(400e9)};
  const Roster usual = roster_of(first_hosts(64), settings);
  const Roster distant = *Roster::make(first_hosts(64), settings.shape, 1ms);
  const auto differs = [&](Algorithm algorithm, uint64_t count) {
    const Collective sum{.algorithm = algorithm, .count = count};
    return packets_of_all(sum, usual, settings) != packets_of_all(sum, distant, settings);
  };
  EXPECT_TRUE(differs(Algorithm::kAuto, 1 << 18));
  EXPECT_FALSE(differs(Algorithm::kAutoFixed, 1 << 18));
  EXPECT_FALSE(differs(Algorithm::kAuto, (1 << 18) + 1));
}

TEST(AutoAllReduce, IsRightWhateverPacketsAndRoundsCost) {
  int with_leaders = 0;
  for (uint64_t seed = 0; seed < 600; ++seed) {
    Trial trial(kAllReduce, Algorithm::kAuto, seed);
    Settings& settings = trial.settings;
    settings.packet_cost = settings.packet_time() * (1 << trial.random.below(6));
    settings.shared_cores = static_cast<int>(trial.random.below(3));
    const Roster roster = *Roster::make(trial.hosts, settings.shape,
                                        settings.packet_time() * (1 << trial.random.below(10)));
    SCOPED_TRACE(describe(trial.collective, roster) + ", seed " + std::to_string(seed));
    const std::vector<Bytes> inputs = random_inputs(trial.collective, roster, trial.random);
    const Bytes expected = reduced(inputs, trial.collective.reduction);

    Executor executor(trial.collective, roster, settings, inputs, seed);
    ASSERT_EQ(executor.run(), "");
    for (int rank = 0; rank < roster.ranks(); ++rank) {
      ASSERT_TRUE(executor.output_of(rank) == expected) << "rank " << rank;
      ASSERT_TRUE(executor.input_of(rank) == inputs[rank]) << "rank " << rank;
    }
    // A follower hears only from its leader, and speaks only to it.
    const auto is_follower = [&](HostId host) {
      const Schedule schedule = *plan(trial.collective, roster, host, settings);
      return schedule.outgoing.size() == 1 && schedule.incoming.size() == 1 &&
             schedule.outgoing[0].peer == schedule.incoming[0].peer;
    };
    with_leaders += 2 * std::ranges::count_if(roster.hosts(), is_follower) > roster.members();
  }
  EXPECT_GT(with_leaders, 50);
}

// Any set of hosts for which there is a plan, whether or not it would be a wise choice.
std::optional<Relief> draw_relief(Trial& trial, const Roster& roster) {
  Relief relief{roster.hosts()};
  trial.random.shuffle(relief.hosts);
  relief.hosts.resize(1 + trial.random.below(roster.members() / 2 + 1));
  std::ranges::sort(relief.hosts);
  if (!plan(trial.collective, roster, trial.hosts[0], trial.settings, relief)) return std::nullopt;
  return relief;
}

TEST(RelievedAllReduce, IsRightAndGivesEqualBitsInAnyOrderAndThroughCrashes) {
  for (uint64_t seed = 0, runs = 0; runs < 200; ++seed) {
    Trial trial(kAllReduce, Algorithm::kAuto, seed);
    const bool has_exact_sum = runs % 2 == 0;
    if (!has_exact_sum) trial.collective.element = Element::kFloat32;
    trial.settings.lanes = runs % 3 == 0 ? 3 : 1;
    trial.settings.tuning.least_slice = 1;
    const Roster roster = roster_of(trial.hosts, trial.settings);
    const std::optional<Relief> relief = draw_relief(trial, roster);
    if (!relief) continue;
    ++runs;
    SCOPED_TRACE(describe(trial.collective, roster) + ", seed " + std::to_string(seed));
    const std::vector<Bytes> inputs = random_inputs(trial.collective, roster, trial.random);

    Executor executor(trial.collective, roster, trial.settings, inputs, seed, *relief);
    ASSERT_EQ(executor.run(), "");
    const Bytes expected =
        has_exact_sum ? reduced(inputs, trial.collective.reduction) : executor.output_of(0);
    for (int rank = 0; rank < roster.ranks(); ++rank) {
      ASSERT_TRUE(executor.output_of(rank) == expected) << "rank " << rank;
    }
  }
}

uint64_t bytes_sent_by(HostId self, const Schedule& schedule) {
  uint64_t bytes = 0;
  for (const Stream& stream : schedule.outgoing) {
    bytes += stream.peer != self ? stream.length(1) : 0;
  }
  return bytes;
}

TEST(RelievedAllReduce, HalvesTheLoadOfSlowHostsAndAddsLittleToOthers) {
  const Settings settings = full_size();
  const uint64_t size = 3'000'000'000;
  for (const int hosts : {2048, 2039, 100}) {
    const Roster roster = roster_of(first_hosts(hosts), settings);
    const Relief relief{{3, 4, 77}};
    for (const HostId host : {0, 3, 5, 77, hosts - 1}) {
      const uint64_t sent =
          bytes_sent_by(host, *plan({.count = size / 4}, roster, host, settings, relief));
      EXPECT_LE(sent, relief.contains(host) ? size + 8 : size * 2.03) << host << " of " << hosts;
    }
  }
}

TEST(RelievedAllReduce, RefusesWhatNoHostCouldHaveChosen) {
  const Settings settings = full_size();
  const Roster roster = roster_of(first_hosts(8), settings);
  const Collective large{.count = 1 << 24};
  EXPECT_TRUE(plan(large, roster, 0, settings, {{1, 2}}).ok());
  for (const Relief& relief :
       {Relief{{2, 1}}, Relief{{1, 1}}, Relief{{8}}, Relief{first_hosts(8)}}) {
    EXPECT_FALSE(plan(large, roster, 0, settings, relief).ok());
  }
  EXPECT_FALSE(plan({.count = 4}, roster, 0, settings, {{1}}).ok());
  EXPECT_FALSE(
      may_relieve({.algorithm = Algorithm::kAutoFixed, .count = 1 << 24}, roster, settings));
}

TEST(ChooseRelief, RelievesOnlyHostsForWhichItPays) {
  const Settings settings = full_size();
  const Roster roster = roster_of(first_hosts(64), settings);
  const auto choose = [&](const std::map<HostId, int>& percents, double part_left = 1,
                          const Relief& in_force = {}) {
    std::vector<LinkState> links;
    for (const auto& [host, percent] : percents) {
      links.push_back(
          {.link = {NodeId::host(host), NodeId::leaf(settings.shape.leaf_of(host, kFirstPlane))},
           .condition = Condition::kSlow,
           .rate_in_percent = static_cast<uint8_t>(percent)});
    }
    return choose_relief({.count = 1 << 26}, roster, settings, links, part_left, in_force).hosts;
  };
  EXPECT_THAT(choose({{9, 60}, {5, 50}}), testing::ElementsAre(5, 9));
  EXPECT_THAT(choose({{9, 60}, {5, 10}}), testing::ElementsAre(5)) << "host9 keeps up with host5";
  EXPECT_THAT(choose({{64, 50}}), testing::IsEmpty()) << "it is not in the group";
  EXPECT_THAT(choose({{5, 50}}, 0.4), testing::IsEmpty()) << "it is too late to start again";
  EXPECT_THAT(choose({{9, 60}, {5, 10}}, 1, {{9}}), testing::ElementsAre(5, 9))
      << "[5] is less than [9]";
  std::map<HostId, int> all;
  for (const HostId host : roster.hosts()) all[host] = 50;
  EXPECT_THAT(choose(all), testing::IsEmpty());
}

}  // namespace
}  // namespace weft
