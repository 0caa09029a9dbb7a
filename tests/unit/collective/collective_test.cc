#include "core/collective/collective.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <numeric>

#include "core/collective/relief_choice.h"
#include "core/transport/side_lanes.h"
#include "unit/collective/executor.h"

namespace weft {
namespace {

using testing::HasSubstr;
using enum CollectiveKind;

Settings full_size() {
  return {.shape = {64, 32, 32}, .link_rate = Rate::from_bits_per_second(400e9)};
}

std::vector<HostId> first_hosts(int count) {
  std::vector<HostId> hosts(count);
  std::iota(hosts.begin(), hosts.end(), 0);
  return hosts;
}

Roster roster_of(const std::vector<HostId>& hosts, const Settings& settings) {
  return *Roster::make(hosts, settings.shape);
}

std::vector<Bytes> random_inputs(const Collective& collective, const Roster& roster,
                                 Random& random) {
  std::vector<Bytes> inputs;
  for (int rank = 0; rank < roster.ranks(); ++rank) {
    Bytes& input = inputs.emplace_back(buffer_sizes(collective, roster, rank).input_bytes);
    for (std::byte& byte : input) byte = static_cast<std::byte>(random.next());
  }
  return inputs;
}

// Of int32, whose sum is the same in any order.
Bytes reduced(const std::vector<Bytes>& inputs, Reduction reduction) {
  Bytes result(inputs.front().size());
  for (size_t at = 0; at < result.size(); at += sizeof(int32_t)) {
    uint32_t sum = 0;
    for (const Bytes& input : inputs) {
      uint32_t value;
      std::memcpy(&value, &input[at], sizeof value);
      sum += value;
    }
    const int divisor = reduction == Reduction::kAverage ? static_cast<int>(inputs.size()) : 1;
    const int32_t value = static_cast<int32_t>(sum) / divisor;
    std::memcpy(&result[at], &value, sizeof value);
  }
  return result;
}

std::vector<Bytes> expected_outputs(const Collective& collective,
                                    const std::vector<Bytes>& inputs) {
  const int ranks = static_cast<int>(inputs.size());
  const size_t part = collective.count * size_of(collective.element);
  const bool reduces = collective.kind == kAllReduce || collective.kind == kReduceScatter;
  const Bytes total = reduces ? reduced(inputs, collective.reduction) : Bytes{};

  std::vector<Bytes> outputs(ranks);
  for (int rank = 0; rank < ranks; ++rank) {
    const auto take = [&](const Bytes& from, size_t index) {
      const auto start = from.begin() + index * part;
      outputs[rank].insert(outputs[rank].end(), start, start + part);
    };
    const CollectiveKind kind = collective.kind;
    if (reduces) take(total, kind == kAllReduce ? 0 : rank);
    if (kind == kBroadcast || (kind == kSend && rank == collective.peer)) {
      take(inputs[collective.root], 0);
    }
    if (kind == kPermutation) take(inputs[(rank + ranks - 1) % ranks], 0);
    if (kind == kAllGather || kind == kAllToAll || (kind == kGather && rank == collective.root)) {
      for (const Bytes& input : inputs) take(input, kind == kAllToAll ? rank : 0);
    }
  }
  return outputs;
}

// Small slots and a range of latencies bring every pattern and threshold within reach of tensors
// of a few hundred elements.
struct ProbeRun {
  ProbeRun(CollectiveKind kind, Algorithm algorithm, uint64_t seed) : random(seed) {
    const auto from_one_to = [&](int most) { return 1 + static_cast<int>(random.below(most)); };
    settings = {.shape = {from_one_to(5), 2, from_one_to(7)},
                .link_rate = Rate::from_bits_per_second(1e6 * (1 << random.below(9))),
                .payload_bytes = 8 * from_one_to(8)};

    std::vector<HostId> members = first_hosts(settings.shape.hosts());
    random.shuffle(members);
    if (random.chance(0.7)) members.resize(from_one_to(settings.shape.hosts()));
    if (algorithm == Algorithm::kHalvingDoubling) members.resize(std::bit_floor(members.size()));
    const int most_per_host = random.chance(0.5) ? 1 : 3;
    for (const HostId host : members) hosts.insert(hosts.end(), from_one_to(most_per_host), host);
    random.shuffle(hosts);

    const bool is_one_tensor = kind == kAllReduce || kind == kBroadcast;
    const int scale = 1 << random.below(is_one_tensor ? 14 : 9);
    collective = {.kind = kind,
                  .algorithm = algorithm,
                  .element = Element::kInt32,
                  .reduction = random.chance(0.5) ? Reduction::kSum : Reduction::kAverage,
                  .count = random.below(kind == kAllToAll ? 20 : scale + 1),
                  .root = static_cast<int>(random.below(hosts.size())),
                  .peer = static_cast<int>(random.below(hosts.size()))};
  }

  Random random;
  Settings settings;
  std::vector<HostId> hosts;
  Collective collective;
};

using Variant = std::pair<CollectiveKind, Algorithm>;

std::string variant_name(const testing::TestParamInfo<Variant>& variant) {
  std::string name =
      std::string(name_of(variant.param.first)) + "_" + std::string(name_of(variant.param.second));
  std::ranges::replace(name, '-', '_');
  return name;
}

const auto kAllReduces = testing::Values(
    Variant(kAllReduce, Algorithm::kAuto), Variant(kAllReduce, Algorithm::kRing),
    Variant(kAllReduce, Algorithm::kHalvingDoubling), Variant(kAllReduce, Algorithm::kCirculant),
    Variant(kAllReduce, Algorithm::kRecursiveDoubling), Variant(kAllReduce, Algorithm::kTwoLevel));

class EveryCollective : public testing::TestWithParam<Variant> {};

TEST_P(EveryCollective, IsRightInAnyOrderAndThroughCrashes) {
  for (uint64_t seed = 0; seed < 400; ++seed) {
    ProbeRun trial(GetParam().first, GetParam().second, seed);
    const Roster roster = roster_of(trial.hosts, trial.settings);
    SCOPED_TRACE(describe(trial.collective, roster) + ", seed " + std::to_string(seed));
    const std::vector<Bytes> inputs = random_inputs(trial.collective, roster, trial.random);
    const std::vector<Bytes> expected = expected_outputs(trial.collective, inputs);

    Executor executor(trial.collective, roster, trial.settings, inputs, seed);
    ASSERT_EQ(executor.run(), "");
    for (int rank = 0; rank < roster.ranks(); ++rank) {
      ASSERT_TRUE(executor.output_of(rank) == expected[rank]) << "rank " << rank;
      ASSERT_TRUE(executor.input_of(rank) == inputs[rank]) << "rank " << rank;
    }
  }
}

// Random bits include NaNs, whose payloads give away even the order of two operands.
TEST_P(EveryCollective, GivesEqualBitsOnAnyNumberOfLanes) {
  int sliced = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    ProbeRun trial(GetParam().first, GetParam().second, seed);
    trial.collective.element = static_cast<Element>(seed % 7);
    const Roster roster = roster_of(trial.hosts, trial.settings);
    SCOPED_TRACE(describe(trial.collective, roster) + ", seed " + std::to_string(seed));
    const std::vector<Bytes> inputs = random_inputs(trial.collective, roster, trial.random);
    Executor one(trial.collective, roster, trial.settings, inputs, seed);

    trial.settings.lanes = 2 + static_cast<int>(trial.random.below(7));
    trial.settings.tuning.least_slice = 1 + trial.random.below(2);
    Executor several(trial.collective, roster, trial.settings, inputs, seed);
    ASSERT_EQ(one.run() + several.run(), "");
    for (int rank = 0; rank < roster.ranks(); ++rank) {
      ASSERT_TRUE(several.output_of(rank) == one.output_of(rank)) << "rank " << rank;
    }
    const HostId host = roster.host_of(trial.collective.root);
    sliced += has_side_lanes(*plan(trial.collective, roster, host, trial.settings));
  }
  EXPECT_EQ(sliced > 10, GetParam().first != kBarrier) << sliced;
}

INSTANTIATE_TEST_SUITE_P(Reducing, EveryCollective, kAllReduces, variant_name);
INSTANTIATE_TEST_SUITE_P(Others, EveryCollective,
                         testing::Values(Variant(kReduceScatter, {}), Variant(kAllGather, {}),
                                         Variant(kBroadcast, {}), Variant(kAllToAll, {}),
                                         Variant(kBarrier, {}), Variant(kSend, {}),
                                         Variant(kPermutation, {}), Variant(kGather, {})),
                         variant_name);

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
    ProbeRun trial(kAllReduce, Algorithm::kAuto, seed);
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

class EveryAllReduce : public testing::TestWithParam<Variant> {};

// Random bits include NaNs, whose payloads give away even the order of two operands.
TEST_P(EveryAllReduce, GivesEqualBitsOnEveryRankAndRun) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    ProbeRun trial(kAllReduce, GetParam().second, seed);
    trial.collective.element = static_cast<Element>(seed % 7);
    trial.collective.reduction = static_cast<Reduction>(seed % 5);
    const Roster roster = roster_of(trial.hosts, trial.settings);
    const std::vector<Bytes> inputs = random_inputs(trial.collective, roster, trial.random);

    Executor first(trial.collective, roster, trial.settings, inputs, seed);
    Executor second(trial.collective, roster, trial.settings, inputs, seed + 1000);
    ASSERT_EQ(first.run() + second.run(), "");
    for (int rank = 0; rank < roster.ranks(); ++rank) {
      ASSERT_TRUE(second.output_of(rank) == first.output_of(0)) << "seed " << seed;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Reducing, EveryAllReduce, kAllReduces, variant_name);

// Any set of hosts for which there is a plan, whether or not it would be a wise choice.
std::optional<Relief> draw_relief(ProbeRun& trial, const Roster& roster) {
  Relief relief{roster.hosts()};
  trial.random.shuffle(relief.hosts);
  relief.hosts.resize(1 + trial.random.below(roster.members() / 2 + 1));
  std::ranges::sort(relief.hosts);
  if (!plan(trial.collective, roster, trial.hosts[0], trial.settings, relief)) return std::nullopt;
  return relief;
}

TEST(RelievedAllReduce, IsRightAndGivesEqualBitsInAnyOrderAndThroughCrashes) {
  for (uint64_t seed = 0, runs = 0; runs < 200; ++seed) {
    ProbeRun trial(kAllReduce, Algorithm::kAuto, seed);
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
      links.push_back({.link = {NodeId::host(host), NodeId::leaf(settings.shape.leaf_of(host))},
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

// Runs a ring whose schedule on one host has been spoilt, and says whether that was ever noticed.
template <typename Spoil>
bool executor_notices(Spoil spoil) {
  const Settings settings = full_size();
  const Roster roster = roster_of(first_hosts(4), settings);
  const Collective collective{
      .algorithm = Algorithm::kRing, .element = Element::kInt32, .count = 40'000};
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Random random(seed);
    const std::vector<Bytes> inputs = random_inputs(collective, roster, random);
    Executor executor(collective, roster, settings, inputs, seed);
    spoil(executor.schedule_of(1));
    if (executor.run() != "") return true;
    if (executor.output_of(0) != reduced(inputs, Reduction::kSum)) return true;
  }
  return false;
}

TEST(Executor, NoticesBadSchedules) {
  EXPECT_FALSE(executor_notices([](Schedule&) {}));
  EXPECT_TRUE(executor_notices([](Schedule& ring) { ring.outgoing[0].ranges[1].gates = {}; }));
  EXPECT_TRUE(executor_notices([](Schedule& ring) { ring.outgoing[0].ranges.pop_back(); }));
  EXPECT_TRUE(executor_notices([](Schedule& ring) {
    ring.outgoing[0].ranges[0].gates = ring.outgoing[0].ranges.back().gates;
  }));
}

TEST(Barrier, EndsOnNoHostWhileAnyIsMissing) {
  const Settings settings = full_size();
  const Roster roster = roster_of(first_hosts(11), settings);
  std::vector<Schedule> schedules;
  for (const HostId host : roster.hosts()) {
    schedules.push_back(*plan({.kind = kBarrier}, roster, host, settings));
  }

  const auto depends_on = [&](auto& recurse, HostId host, int stream, HostId missing) -> bool {
    const Stream& incoming = schedules[host].incoming[stream];
    if (incoming.peer == missing) return true;
    const auto& offers = schedules[incoming.peer].outgoing;
    const Stream& source =
        incoming.peer == host ? incoming : *std::ranges::find(offers, host, &Stream::peer);
    return std::ranges::any_of(source.ranges[0].gates, [&](Gate gate) {
      return !gate.is_open() && recurse(recurse, incoming.peer, gate.stream, missing);
    });
  };
  for (HostId host = 1; host < 11; ++host) {
    const int last = static_cast<int>(schedules[host].incoming.size()) - 1;
    EXPECT_TRUE(depends_on(depends_on, host, last, 0)) << host;
  }
}

uint64_t bytes_in(const Stream& stream) {
  uint64_t bytes = 0;
  for (const Range& range : stream.ranges) bytes += range.length;
  return bytes;
}

TEST(HalvingDoubling, KeepsItsRoundsAndBytes) {
  const Settings settings = full_size();
  const Roster roster = roster_of(first_hosts(2048), settings);
  const uint64_t size = 64 << 20;
  const Schedule schedule =
      *plan({.algorithm = Algorithm::kHalvingDoubling, .count = size / 4}, roster, 77, settings);
  ASSERT_EQ(schedule.outgoing.size(), 22u);
  for (int round = 0; round < 11; ++round) {
    for (const Stream& stream : {schedule.outgoing[round], schedule.outgoing[21 - round]}) {
      EXPECT_EQ(stream.peer, 77 ^ (1 << round));
      EXPECT_EQ(bytes_in(stream), size >> (round + 1));
    }
  }
}

TEST(Auto, StaysNearTheBoundAndOffTheSpinesWithLittleScratch) {
  const Settings settings = full_size();
  for (const int hosts : {127, 1021, 2039, 2048}) {
    for (const uint64_t size : {64'000'000ull, 1'000'000'000ull, 30'000'000'000ull}) {
      SCOPED_TRACE(std::to_string(size) + " bytes over " + std::to_string(hosts));
      const Roster roster = roster_of(first_hosts(hosts), settings);
      uint64_t on_spines = 0;
      for (HostId host = 64; host < 96; ++host) {
        const Schedule schedule = *plan({.count = size / 4}, roster, host, settings);
        uint64_t sent = 0;
        for (const Stream& stream : schedule.outgoing) {
          sent += bytes_in(stream);
          if (settings.shape.leaf_of(stream.peer) != 2) on_spines += bytes_in(stream);
        }
        EXPECT_LT(sent, 2.02 * size);  // Rows of unequal length cost a little.
        EXPECT_LT(schedule.scratch_bytes, 100'000'000u);
      }
      EXPECT_LT(on_spines, 0.08 * 32 * 2 * size);
    }
  }
}

TEST(Validate, SaysWhatIsWrong) {
  const Settings settings = full_size();
  const Roster roster = roster_of({0, 0, 1, 2}, settings);
  const auto problem = [&](const Collective& collective, HostId host = 0) {
    const Result<Schedule> schedule = plan(collective, roster, host, settings);
    return schedule ? "" : schedule.error().message;
  };
  EXPECT_THAT(problem({.algorithm = Algorithm::kHalvingDoubling}), HasSubstr("power of two"));
  EXPECT_THAT(problem({.kind = CollectiveKind{99}}), HasSubstr("no collective"));
  EXPECT_THAT(problem({.algorithm = Algorithm{99}}), HasSubstr("no algorithm"));
  EXPECT_THAT(problem({.element = Element{99}}), HasSubstr("no element type"));
  EXPECT_THAT(problem({.reduction = Reduction{99}}), HasSubstr("no reduction"));
  EXPECT_THAT(problem({.count = uint64_t{1} << 62}), HasSubstr("too large"));
  EXPECT_THAT(problem({.kind = kBroadcast, .root = 4}), HasSubstr("ranks 0 to 3"));
  EXPECT_THAT(problem({.kind = kSend, .peer = -1}), HasSubstr("rank -1"));
  EXPECT_THAT(problem({}, 9), HasSubstr("host9 has no rank"));
  EXPECT_THAT(Roster::make(std::vector<HostId>{0, 2048}, settings.shape).error().message,
              HasSubstr("rank 1 is on host2048"));
}

TEST(Describe, TellsPlacementsApart) {
  const Settings settings = full_size();
  const std::string words = describe({.count = 1024}, roster_of({0, 1, 1}, settings));
  EXPECT_THAT(words, HasSubstr("allreduce sum of 1024 float32 over 3 ranks"));
  EXPECT_NE(words, describe({.count = 1024}, roster_of({1, 0, 1}, settings)));
}

TEST(MemoryStorage, RefusesTooLittleMemoryAndSpoiltProgress) {
  const Settings settings = full_size();
  const Roster roster = roster_of({0, 1}, settings);
  const Collective collective{.algorithm = Algorithm::kRing, .count = 4096};
  const Schedule schedule = *plan(collective, roster, 0, settings);
  const auto problem = [&](size_t output_bytes, uint64_t word) {
    Bytes input(16384), output(output_bytes);
    const auto storage = MemoryStorage::make(collective, roster, 0, schedule, settings.slot_bytes(),
                                             {.ranks = {{input, output}}, .progress = {&word, 1}});
    return storage ? "" : storage.error().message;
  };
  EXPECT_EQ(problem(16384, 4096), "");
  EXPECT_THAT(problem(16383, 0), HasSubstr("the output of rank 0 has 16383 bytes"));
  EXPECT_THAT(problem(16384, 1), HasSubstr("overwritten"));
  EXPECT_THAT(problem(16384, 1 << 20), HasSubstr("overwritten"));
}

}  // namespace
}  // namespace weft
