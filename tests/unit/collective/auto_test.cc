// How `auto` adapts an all-reduce: to what packets and round trips cost, and to slow cables.

#include <gmock/gmock.h>

#include <algorithm>

#include "core/collective/chooser.h"
#include "core/collective/opening.h"
#include "core/collective/relief_choice.h"
#include "unit/collective/trial.h"

namespace weft::auto_test {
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

// In parts, which run side by side: under a sanitizer each takes half a minute.
class RelievedRuns : public testing::TestWithParam<uint64_t> {};
constexpr uint64_t kRunsInPart = 20;
INSTANTIATE_TEST_SUITE_P(Part, RelievedRuns, testing::Range<uint64_t>(0, 200, kRunsInPart));

TEST_P(RelievedRuns, AreRightAndGiveEqualBitsInAnyOrderAndThroughCrashesAndChangesOfPlan) {
  for (uint64_t seed = 0, runs = 0; runs < GetParam() + kRunsInPart; ++seed) {
    Trial trial(kAllReduce, Algorithm::kAuto, seed);
    const bool has_exact_sum = runs % 2 == 0;
    if (!has_exact_sum) trial.collective.element = Element::kFloat32;
    trial.settings.lanes = runs % 3 == 0 ? 3 : 1;
    trial.settings.tuning.least_slice = 1;
    const Roster roster = roster_of(trial.hosts, trial.settings);
    if (!may_relieve(trial.collective, roster, trial.settings)) continue;
    Relief relief = runs % 4 < 2 ? Relief() : draw_change({}, roster, trial.random);
    if (runs++ < GetParam()) continue;
    SCOPED_TRACE(describe(trial.collective, roster) + ", seed " + std::to_string(seed));
    const std::vector<Bytes> inputs = random_inputs(trial.collective, roster, trial.random);

    Executor executor(trial.collective, roster, trial.settings, inputs, seed, relief);
    const uint64_t slots = divide_up(inputs[0].size(), trial.settings.slot_bytes());
    for (uint64_t changes = trial.random.below(4) + relief.empty(); changes > 0; --changes) {
      const Relief before = std::exchange(relief, draw_change(relief, roster, trial.random));
      ASSERT_GE(relief, before);
      ASSERT_EQ(executor.change_plan_after(trial.random.below(slots * roster.members()), relief),
                "");
    }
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
    const Relief relief = relief_of({3, 4, 77}, roster, 50);
    for (const HostId host : {0, 3, 5, 77, hosts - 1}) {
      const uint64_t sent =
          bytes_sent_by(host, *plan({.count = size / 4}, roster, host, settings, relief));
      EXPECT_LE(sent, host == 3 || host == 77 ? size + 8 : size * 2.03) << host << " of " << hosts;
    }
  }
}

TEST(RelievedAllReduce, RefusesWhatNoHostCouldHaveChosen) {
  const Settings settings = full_size();
  const Roster roster = roster_of(first_hosts(8), settings);
  const Collective large{.count = 1 << 24};
  EXPECT_TRUE(plan(large, roster, 0, settings, relief_of({1, 2}, roster)).ok());
  const auto of_runs = [](std::vector<Relief::Run> runs) { return Relief{{{0, std::move(runs)}}}; };
  for (const Relief& relief :
       {of_runs({{2}, {1}}), of_runs({{1}, {1}}), of_runs({{8}}), of_runs({{0, 8}}), of_runs({})}) {
    EXPECT_FALSE(plan(large, roster, 0, settings, relief).ok());
  }
  EXPECT_FALSE(plan({.count = 4}, roster, 0, settings, relief_of({1}, roster)).ok());
  EXPECT_FALSE(
      may_relieve({.algorithm = Algorithm::kAutoFixed, .count = 1 << 24}, roster, settings));
}

// Over the least that any plan needs, for the busiest host and the busiest rack's uplinks.
double slowdown_by_bytes(const Settings& settings, const Roster& roster, const HostRates& rates) {
  constexpr uint64_t kSize = 192 << 20;
  const Shape& shape = settings.shape;
  std::vector<double> on_uplinks(shape.leaves);
  double longest = 0;
  for (const HostId host : roster.hosts()) {
    const Schedule schedule =
        *plan({.count = kSize / 4}, roster, host, settings, Relief::of(rates));
    longest = std::max(longest, static_cast<double>(bytes_sent_by(host, schedule)) / rates[host]);
    for (const Stream& stream : schedule.outgoing) {
      if (shape.rack_of(stream.peer) == shape.rack_of(host)) continue;
      on_uplinks[shape.rack_of(host)] +=
          static_cast<double>(stream.length(1)) / rates[host] / shape.spines;
    }
  }
  const double least =
      2.0 * kSize * (roster.members() - 1) / std::accumulate(rates.begin(), rates.end(), 0);
  return std::max(longest, std::ranges::max(on_uplinks)) / least;
}

TEST(RelievedAllReduce, GivesHostsAndAWholeRackSharesThatFitTheirRates) {
  for (const Shape shape : {Shape{4, 4, 8, 4}, Shape{8, 16, 16, 4}, Shape{5, 4, 7, 3}}) {
    Settings settings = full_size();
    settings.shape = shape;
    const Roster roster = roster_of(first_hosts(shape.hosts()), settings);
    HostRates rates(shape.hosts(), kFullRate);
    rates[3] = static_cast<uint8_t>(kFullRate - kFullRate / shape.planes);
    EXPECT_LT(slowdown_by_bytes(settings, roster, rates), 1.01) << shape.hosts();
    std::fill(rates.end() - shape.hosts_per_leaf, rates.end(), rates[3]);
    EXPECT_LT(slowdown_by_bytes(settings, roster, rates), shape.planes == 4 ? 1.02 : 1.07)
        << shape.hosts();
  }
}

TEST(RelievedAllReduce, LetsASlowHostReceiveSoonOnSeveralLanesWithJumboPackets) {
  Settings settings = full_size();
  settings.shape = {4, 4, 2};
  settings.payload_bytes = 8896;
  Costs costs = Costs::of(settings);
  costs.latency_bytes = 0;
  HostRates rates(8, kFullRate);
  rates[3] /= 2;
  for (const int lanes : {1, 2, 3, 4}) {
    const Load load{.bytes = 4 << 20, .lanes = lanes};
    const Grid grid = Grid::best(roster_of(first_hosts(8), settings), rates, load, costs);
    EXPECT_LT(lanes * grid.slice_bytes, load.bytes / 10) << lanes;
  }
}

class ChooseRelief : public testing::Test {
 protected:
  void set_cable(HostId host, int percent, int plane = 0) {
    view_.links.push_back({.link = settings_.shape.link_from(NodeId::host(host), plane),
                           .condition = percent > 0 ? Condition::kSlow : Condition::kBlackholed,
                           .rate_in_percent = static_cast<uint8_t>(percent > 0 ? percent : 100)});
  }

  Settings settings_ = full_size();
  Roster roster_ = roster_of(first_hosts(64), settings_);
  Collective call_{.count = 1 << 26};
  ReliefChoice view_{call_, roster_, settings_, 0};
};

TEST_F(ChooseRelief, RelievesOnlyWhereItPays) {
  set_cable(64, 50);
  set_cable(1, 97);
  EXPECT_TRUE(view_.at_start().empty()) << "one is not in the group, and one is hardly slow";
  set_cable(9, 60);
  set_cable(5, 10);
  EXPECT_THAT(hosts_relieved_by(view_.at_start(), roster_), testing::ElementsAre(5, 9));
  view_.self = 5;
  EXPECT_EQ(view_.revised(relief_of({9}, roster_, 60), 0), view_.at_start());
  view_.links.clear();
  for (const HostId host : roster_.hosts()) set_cable(host, 50);
  EXPECT_TRUE(view_.at_start().empty());
}

TEST_F(ChooseRelief, LeavesAChangeInMidStepToOneHostWhichKeepsWhatIsDone) {
  settings_.shape.hosts_per_leaf = 8;  // Too few for slices.
  roster_ = roster_of(first_hosts(64), settings_);
  set_cable(40, 50);
  const uint64_t half = 1 << 27;
  for (const HostId host : roster_.hosts()) {
    view_.self = host;
    EXPECT_EQ(view_.revised({}, half).empty(), host != 40) << host;
  }
  view_.self = 40;
  const Relief changed = view_.revised({}, half);
  EXPECT_EQ(plan_epochs(roster_, changed, load_of(call_, roster_, settings_), Costs::of(settings_))
                .back()
                .start,
            1 << 27);
  EXPECT_EQ(view_.revised(changed, half), changed);
  EXPECT_TRUE(view_.revised({}, UINT64_MAX).empty()) << "it is too late";
  EXPECT_TRUE(view_.revised({}, 2 * half - 4096).empty()) << "too little is left";

  settings_.shape.planes = 4;
  set_cable(40, 0, 1);
  for (const HostId host : roster_.hosts()) {
    view_.self = host;
    EXPECT_EQ(view_.revised({}, half).empty(), host != 41) << host;
  }
}

TEST_F(ChooseRelief, StartsASlicedCallAgainOnlyIfLittleOfItIsDone) {
  set_cable(40, 50);
  view_.self = 40;
  EXPECT_THAT(hosts_relieved_by(view_.at_start(), roster_), testing::ElementsAre(40));
  EXPECT_EQ(view_.revised({}, 1 << 20), view_.at_start());
  EXPECT_TRUE(view_.revised({}, 1 << 26).empty());
}

TEST_F(ChooseRelief, HasANeighbourSpeakForAHostThatIsAloneInItsRack) {
  settings_.shape = {64, 2, 1, 2};
  roster_ = roster_of(first_hosts(64), settings_);
  set_cable(44, 0, 1);
  std::vector<HostId> speakers;
  for (const HostId host : roster_.hosts()) {
    view_.self = host;
    if (!view_.revised({}, 1 << 27).empty()) speakers.push_back(host);
  }
  EXPECT_THAT(speakers, testing::ElementsAre(40));
}

TEST_F(ChooseRelief, AddsUpPortsAndFitsAnyNumberOfThemInAnOpen) {
  settings_.shape = {128, 128, 128, 4};
  roster_ = roster_of(first_hosts(16384), settings_);
  for (HostId host = 256; host < 384; ++host) set_cable(host, 0, 1);
  for (HostId host = 300; host < 16384; host += 400) set_cable(host, 0, 2);
  const HostRates rates = view_.at_start().rates(16384);
  EXPECT_EQ(rates[300], 50);
  EXPECT_EQ(std::ranges::count(rates, 75), 127 + 40);

  for (HostId host = 1001; host < 3000; host += 2) set_cable(host, 70, 3);
  EXPECT_TRUE(view_.at_start().is_well_formed(16384));
  EXPECT_EQ(std::ranges::count(view_.at_start().rates(16384), 75), 127 + 40);
}

TEST_F(ChooseRelief, KeepsHostsWithNoCommonPlaneApartInCallsOfAnySize) {
  settings_.shape = {2, 2, 3, 2};
  settings_.payload_bytes = 256;
  settings_.link_rate = Rate::from_bits_per_second(1e9);
  set_cable(0, 0, 0);
  set_cable(1, 0, 1);
  for (const int hosts : {3, 6}) {
    roster_ = roster_of(first_hosts(hosts), settings_);
    for (const Collective& call :
         {Collective{.kind = kBarrier}, roll_call_of(roster_), Collective{}, Collective{.count = 1},
          Collective{.count = 30'000}}) {
      call_ = call;
      const Relief relief = view_.at_start();
      for (const HostId host : roster_.hosts()) {
        view_.self = host;
        EXPECT_LE(view_.at_start(), relief);
        const Schedule schedule = *plan(call, roster_, host, settings_, relief);
        for (const Stream& stream : schedule.outgoing) EXPECT_NE(host + stream.peer, 1);
      }
      Random random(1);
      EXPECT_EQ(
          Executor(call, roster_, settings_, random_inputs(call, roster_, random), 1, relief).run(),
          "");
    }
  }
}

TEST(GridOfSoundHosts, HasTheSameRowsOnAnyNumberOfLanes) {
  Random random(1);
  for (int trial = 0; trial < 300; ++trial) {
    const Settings settings{
        .shape = {4, 2, 16}, .link_rate = Rate::from_bits_per_second(100e6), .payload_bytes = 1024};
    std::vector<HostId> hosts;
    for (int rack = 0; rack < 4; ++rack) {
      const auto size = static_cast<int>(1 + random.below(16));
      for (int position = 0; position < size; ++position)
        hosts.push_back(settings.shape.host_at(rack, position));
    }
    const Roster roster = roster_of(hosts, settings);
    const uint64_t bytes = uint64_t{1} << (20 + random.below(8));
    const auto rows_on = [&](int lanes) {
      std::vector<std::vector<int>> rows;
      const Grid grid = Grid::best(roster, HostRates(hosts.size(), kFullRate),
                                   {.bytes = bytes, .lanes = lanes}, Costs::of(settings));
      std::ranges::transform(grid.rows, std::back_inserter(rows), &Row::members);
      return rows;
    };
    for (const int lanes : {2, 3, 8}) ASSERT_EQ(rows_on(lanes), rows_on(1)) << trial;
  }
}

Grid grid_from_a_bare_list(const std::vector<HostId>& hosts, Load load) {
  Settings settings{.shape = Shape::hashed(1024, 1), .link_rate = Rate::from_bits_per_second(20e9)};
  settings.hop_delay = 50us;
  settings.rate_is_nominal = true;
  return Grid::best(roster_of(hosts, settings), HostRates(hosts.size(), kFullRate), load,
                    Costs::of(settings));
}

TEST(AutoAllReduce, SeatsTheNeighboursOfABareListTogether) {
  for (const int spacing : {1, 16}) {
    std::vector<HostId> hosts;
    for (int index = 0; index < 64; ++index) {
      if (index != 3) hosts.push_back(index * spacing);  // A gap must not shift the later rows.
    }
    for (const Row& row : grid_from_a_bare_list(hosts, {.bytes = 16 << 20}).rows) {
      EXPECT_EQ(hosts[row.members.front()] / spacing / 8, hosts[row.members.back()] / spacing / 8);
    }
  }
}

TEST(AutoAllReduce, FillsSeveralMessagesWithEachBlockOfAFewHostsOnIp) {
  const Grid grid = grid_from_a_bare_list(first_hosts(4), {.bytes = 25 << 20, .lanes = 2});
  EXPECT_GE(grid.slice_bytes / 4, 256U << 10);
}

TEST(AutoAllReduce, KeepsItsPlansWhenRoomIsMadeForAnotherPlane) {
  Settings before{.shape = {3, 2, 2, 2}, .link_rate = Rate::from_bits_per_second(100e6)};
  before.planned_planes = 2;
  Settings after = before;
  after.shape.planes = 3;
  for (uint64_t count = 1; count < 1'000'000; count += 1 + count / 4) {
    const auto choices_by = [&](const Settings& settings) {
      return plan({.count = count}, roster_of(first_hosts(6), settings), 0, settings)->choices;
    };
    EXPECT_EQ(choices_by(before), choices_by(after)) << count;
  }
}

}  // namespace
}  // namespace weft::auto_test
