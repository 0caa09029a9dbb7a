#include "core/collective/collective.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "core/transport/side_lanes.h"
#include "unit/collective/trial.h"

namespace weft::collective_test {
namespace {

using testing::HasSubstr;
using enum CollectiveKind;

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
    Trial trial(GetParam().first, GetParam().second, seed);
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
    Trial trial(GetParam().first, GetParam().second, seed);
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

class EveryAllReduce : public testing::TestWithParam<Variant> {};

// Random bits include NaNs, whose payloads give away even the order of two operands.
TEST_P(EveryAllReduce, GivesEqualBitsOnEveryRankAndRun) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Trial trial(kAllReduce, GetParam().second, seed);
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

// Each seed gives other hosts helpers. Most numbers are ordinary, since helpers leave the rest.
TEST(Helpers, ChangeNoBitOfAnyReduction) {
  for (uint64_t seed = 0; seed < 600; ++seed) {
    Trial trial(seed % 3 == 0 ? kReduceScatter : kAllReduce,
                seed % 3 == 1 ? Algorithm::kRing : Algorithm::kAuto, seed);
    Collective& call = trial.collective;
    call.element = std::array{Element::kFloat32, Element::kFloat64, Element::kBfloat16,
                              Element::kFloat16}[trial.random.below(4)];
    call.reduction = std::array{Reduction::kSum, Reduction::kAverage, Reduction::kPremultipliedSum,
                                Reduction::kProduct, Reduction::kMax}[trial.random.below(5)];
    call.count = std::min<uint64_t>(call.count, 1000);
    trial.hosts.insert(trial.hosts.end(), 2, trial.hosts.front());
    const Roster roster = roster_of(trial.hosts, trial.settings);
    SCOPED_TRACE(describe(call, roster) + ", seed " + std::to_string(seed));
    std::vector<Bytes> inputs = random_inputs(call, roster, trial.random);
    std::vector<double> factors;
    for (Bytes& input : inputs) {
      factors.push_back(trial.random.unit());
      for (size_t top = size_of(call.element) - 1; top < input.size();
           top += size_of(call.element)) {
        input[top] = trial.random.chance(0.002) ? input[top] | std::byte{0x7f}
                                                : (input[top] & std::byte{0x87}) | std::byte{0x38};
      }
    }
    Executor one(call, roster, trial.settings, inputs, seed);
    Executor other(call, roster, trial.settings, inputs, seed + 1000);
    if (call.reduction == Reduction::kPremultipliedSum) {
      one.premultiply(factors);
      other.premultiply(factors);
    }
    ASSERT_EQ(one.run(Executor::Manner::kSmoothly) + other.run(Executor::Manner::kSmoothly), "");
    for (int rank = 0; rank < roster.ranks(); ++rank) {
      ASSERT_TRUE(one.output_of(rank) == other.output_of(rank)) << "rank " << rank;
    }
  }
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
          if (settings.shape.rack_of(stream.peer) != 2) on_spines += bytes_in(stream);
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
}  // namespace weft::collective_test
