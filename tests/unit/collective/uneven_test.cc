#include <gmock/gmock.h>

#include "core/collective/counts.h"
#include "core/transport/side_lanes.h"
#include "lab/sim/task.h"
#include "lab/sim/uneven_counts.h"
#include "unit/collective/trial.h"

namespace weft::uneven_test {
namespace {

using testing::HasSubstr;
using enum CollectiveKind;

struct UnevenTrial : Trial {
  UnevenTrial(CollectiveKind kind, uint64_t seed)
      : Trial(kind, Algorithm::kAuto, seed), roster(roster_of(hosts, settings)) {
    if (kind == kReduce) {
      collective.count *= 1 + random.below(30);
    } else {
      sim::draw_counts(collective, roster, random);
    }
    settings.lanes = random.chance(0.5) ? 1 : 2 + static_cast<int>(random.below(4));
    settings.tuning.least_slice = 1 + random.below(2);
  }

  Bytes expected_output(const std::vector<Bytes>& inputs, const Bytes& total, int rank) const {
    const sim::Task task{.collective = collective, .roster = std::make_shared<Roster>(roster)};
    Bytes output;
    for (const sim::Expectation& part : sim::expected_output(task, rank)) {
      const Bytes& source = part.source_rank < 0 ? total : inputs[part.source_rank];
      std::ranges::copy(std::span(source).subspan(part.source_offset, part.length),
                        std::back_inserter(output));
    }
    return output;
  }

  Roster roster;
};

class EveryUnevenCollective : public testing::TestWithParam<CollectiveKind> {};

TEST_P(EveryUnevenCollective, IsRightInAnyOrderAndThroughCrashes) {
  int sliced = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    UnevenTrial trial(GetParam(), seed);
    const Collective& call = trial.collective;
    SCOPED_TRACE(describe(call, trial.roster) + ", seed " + std::to_string(seed));
    const std::vector<Bytes> inputs = random_inputs(call, trial.roster, trial.random);
    const Bytes total = reduces(call.kind) ? reduced(inputs, call.reduction) : Bytes{};

    Executor executor(call, trial.roster, trial.settings, inputs, seed);
    ASSERT_EQ(executor.run(), "");
    for (int rank = 0; rank < trial.roster.ranks(); ++rank) {
      ASSERT_TRUE(executor.output_of(rank) == trial.expected_output(inputs, total, rank)) << rank;
    }
    sliced += has_side_lanes(executor.schedule_of(0));
  }
  EXPECT_GT(sliced, 10);
}

INSTANTIATE_TEST_SUITE_P(All, EveryUnevenCollective,
                         testing::Values(kAllGather, kReduceScatter, kReduce, kUnevenAllToAll,
                                         kUnevenGather, kUnevenScatter));

// Moving a whole slot from one part to the next leaves a stream's length, and its slots, alike.
TEST(PairCounts, ThatDisagreeAreAlwaysNoticed) {
  for (uint64_t seed = 0; seed < 600; ++seed) {
    UnevenTrial trial(std::array{kUnevenAllToAll, kUnevenGather, kUnevenScatter}[seed % 3], seed);
    Collective& call = trial.collective;
    std::vector<uint64_t>& sent =
        call.pair_counts[call.kind == kUnevenScatter ? call.root : call.peer].sent;
    const size_t part = trial.random.below(sent.size());
    const uint64_t moved = trial.random.chance(0.5) ? 1 : trial.settings.slot_bytes() / 4;
    sent[part] += moved;
    if (part > 0 && sent[part - 1] >= moved) sent[part - 1] -= moved;

    const auto is_refused = [&](HostId host) {
      const Result<Schedule> schedule = plan(call, trial.roster, host, trial.settings);
      return !schedule && schedule.error().code == ErrorCode::kMismatch;
    };
    if (std::ranges::any_of(trial.roster.hosts(), is_refused)) continue;
    Executor executor(call, trial.roster, trial.settings,
                      random_inputs(call, trial.roster, trial.random), seed);
    ASSERT_EQ(executor.run(), "two ends lay a stream out differently") << seed;
  }
}

TEST(Counts, AreInTheDescriptionAndAreChecked) {
  const Roster roster = roster_of({0, 0, 1}, full_size());
  EXPECT_NE(describe({.kind = kAllGather, .counts = {1, 2, 3}}, roster),
            describe({.kind = kAllGather, .counts = {2, 1, 3}}, roster));
  const auto problem = [&](const Collective& call) {
    return validate(call, roster).error().message;
  };
  EXPECT_THAT(problem({.kind = kAllGather, .counts = {1, 2}}), HasSubstr("needs 3 counts"));
  EXPECT_THAT(problem({.kind = kAllGather, .counts = {1, UINT64_MAX, 1}}), HasSubstr("too large"));
  EXPECT_THAT(problem({.reduction = Reduction::kXor}), HasSubstr("takes integers"));
  EXPECT_THAT(problem({.kind = kSend, .tag = INT32_MIN}), HasSubstr("a tag must be"));
}

TEST(PairCounts, ThatAreSmallInAllStayOnOneLane) {
  Settings settings = full_size();
  settings.lanes = 2;
  const auto wakes_a_lane = [&](int hosts, uint64_t stripes) {
    const std::vector<uint64_t> counts(
        hosts, stripes * settings.tuning.least_slice * settings.slot_bytes() / 4);
    Collective call{.kind = kUnevenAllToAll};
    call.pair_counts[0] = {counts, counts};
    return has_side_lanes(*plan(call, roster_of(first_hosts(hosts), settings), 0, settings));
  };
  EXPECT_FALSE(wakes_a_lane(2, 3));
  EXPECT_TRUE(wakes_a_lane(2, 4));
  EXPECT_TRUE(wakes_a_lane(8, 1));
}

TEST(Reduce, PutsOneTensorOnEachLink) {
  constexpr uint64_t kSize = 256 << 20;
  const Settings settings = full_size();
  for (const int hosts : {2, 3, 100}) {
    const Roster roster = roster_of(first_hosts(hosts), settings);
    for (const HostId host : {0, 1}) {
      const Schedule schedule =
          *plan({.kind = kReduce, .count = kSize / 4}, roster, host, settings);
      for (const auto* streams : {&schedule.incoming, &schedule.outgoing}) {
        uint64_t bytes = 0;
        for (const Stream& stream : *streams) {
          if (stream.peer != host) bytes += stream.length(settings.slot_bytes());
        }
        EXPECT_LT(bytes, 1.01 * kSize) << hosts;
      }
    }
  }
}

}  // namespace
}  // namespace weft::uneven_test
