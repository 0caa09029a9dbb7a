#include <gmock/gmock.h>

#include <cstring>
#include <numeric>

#include "core/collective/memory_storage.h"
#include "core/collective/sliced/balance.h"
#include "core/collective/sliced/decision_logs.h"
#include "core/collective/sliced/sliced_all_reduce.h"

namespace weft::sliced_test {
namespace {

constexpr uint32_t kCost = 100;

int choose(Balance& balance, Duty duty = kSum) {
  Standing own = balance.standing();
  return balance.choose(duty, kCost, own, [](int) { return true; });
}

// For a host that has 60 duties' worth to carry each way.
Balance make_balance(const std::vector<Seat>& workers, std::optional<double> room_abroad = {}) {
  Balance balance(workers, kCost, /*least_lead=*/3, room_abroad, /*seed=*/1);
  for (const Duty duty : kDuties) balance.expect(duty, int64_t{60} * kCost);
  return balance;
}

Standing with_left(uint32_t to_receive, uint32_t to_send = 60) {
  return {{to_receive * kCost, to_send * kCost},
          {(60 - to_receive) * kCost, (60 - to_send) * kCost}};
}

TEST(Balance, HandsOverWhileBehindAndTakesItsWorkBackAfterwards) {
  Balance balance = make_balance({{0, 0}, {0, 1}, {0, 2}});
  EXPECT_EQ(choose(balance), kHomeItself) << "a deputy that has not been heard from may be late";

  balance.hear(1, with_left(60));
  balance.hear(2, with_left(40));
  EXPECT_EQ(choose(balance), 2);

  balance.note_done(kSum, 0, int64_t{30} * kCost);
  balance.hear(2, with_left(30));
  EXPECT_EQ(choose(balance), kHomeItself);
}

TEST(Balance, CountsWhatOtherHomesHaveGivenADeputy) {
  Balance balance = make_balance({{0, 0}, {0, 1}});
  balance.hear(1, with_left(50));
  EXPECT_EQ(choose(balance), 1);
  balance.note_given(kSum, 1, int64_t{9} * kCost);
  EXPECT_EQ(choose(balance), kHomeItself);
}

TEST(Balance, HandsOverByItsPaceBeforeItHasFallenFarBehind) {
  Balance balance = make_balance({{0, 0}, {0, 1}});
  for (const uint32_t quarters : {1, 2, 3, 4, 5, 6, 7}) {
    balance.note_done(kSpread, 0, int64_t{quarters} * kCost * 3 / 4);
    balance.hear(1, with_left(60, 60 - quarters));
  }
  EXPECT_EQ(choose(balance, kSpread), 1);
}

TEST(Balance, HandsSumsOverByWhatItReceivesOnlyIfItLagsInTheRowsResults) {
  for (const bool lags : {false, true}) {
    Balance balance = make_balance({{0, 0}, {0, 1}});
    for (const uint32_t duties : {1, 2, 3}) {
      balance.note_done(kSum, 0, int64_t{duties} * kCost / 2);
      Standing deputy = with_left(60 - duties);
      deputy.left[kSum] += kCost;  // So that what is left is no reason by itself.
      deputy.results = lags ? kCost : 0;
      balance.hear(1, deputy);
    }
    EXPECT_EQ(choose(balance, kSum), lags ? 1 : kHomeItself);
    EXPECT_EQ(choose(balance, kSpread), kHomeItself);
  }
}

TEST(Balance, HandsOverAtOnceIfItsCablesAreKnownToBeSlower) {
  Balance balance = make_balance({{0, 0}, {0, 1}});
  Standing deputy = with_left(60);
  deputy.rate = 400;
  balance.hear(1, deputy);
  for (const uint32_t rate : {400, 300}) {
    Standing own = balance.standing();
    own.rate = rate;
    EXPECT_EQ(balance.choose(kSum, kCost, own, [](int) { return true; }), rate < deputy.rate);
  }
}

TEST(Balance, TakesEqualDeputiesInTurn) {
  Balance balance = make_balance({{0, 0}, {0, 1}, {0, 2}, {0, 3}, {0, 4}});
  std::vector<int> chosen;
  for (const int deputy : {1, 2, 3, 4}) balance.hear(deputy, with_left(10));
  while (chosen.size() < 4) chosen.push_back(choose(balance));
  EXPECT_THAT(chosen, testing::UnorderedElementsAre(1, 2, 3, 4));
}

TEST(Balance, KeepsItsSumsInARowThatOnlyWaitsForALateHost) {
  Balance balance = make_balance({{0, 0}, {1, 0}});
  balance.hear(1, with_left(30, 60));
  EXPECT_EQ(choose(balance), kHomeItself);
  balance.hear(1, with_left(30, 30));
  EXPECT_EQ(choose(balance), 1);
}

TEST(Balance, GivesNothingToARowThatHasLostALeafToo) {
  Balance balance = make_balance({{0, 0}, {0, 1}, {1, 0}}, /*room_abroad=*/1);
  const auto choose_at = [&](uint32_t rate) {
    Standing own = balance.standing();
    own.rate = rate;
    return balance.choose(kSum, kCost, own, [](int) { return true; });
  };
  Standing deputy = with_left(30, 30);
  deputy.rate = 400;
  for (const int worker : {1, 2}) balance.hear(worker, deputy);
  EXPECT_EQ(choose_at(400), 1);
  EXPECT_EQ(choose_at(300), 2) << "its neighbour has not reported since";
  balance.hear(1, deputy);
  EXPECT_EQ(choose_at(300), 1) << "only its own port has died";
  deputy.rate = 300;
  balance.hear(1, deputy);
  EXPECT_EQ(choose_at(300), 2);
}

TEST(Balance, LeavesItsRackOnlyForSlowerCablesAndWithinTheRoomOfItsUplinks) {
  for (const uint32_t rate : {400, 300}) {
    Balance balance = make_balance({{0, 0}, {1, 0}}, /*room_abroad=*/0.25);
    Standing deputy = with_left(10, 10);
    deputy.rate = 400;
    balance.hear(1, deputy);
    int handed_over = 0;
    for (int duty = 0; duty < 20; ++duty) {
      Standing own = balance.standing();
      own.rate = rate;
      handed_over += balance.choose(kSum, kCost, own, [](int) { return true; });
    }
    EXPECT_EQ(handed_over, rate < deputy.rate ? 5 : 0);
  }
}

// What host 0 of four makes of it, if it restarts and finds that host 1's log begins with `record`.
Status resume_with(const Decisions& record) {
  const Settings settings{.shape = {1, 1, 4},
                          .link_rate = Rate::from_bits_per_second(400e9),
                          .slicing = {.fewest_slices = 1}};
  const Roster roster = *Roster::make(std::vector<HostId>{0, 1, 2, 3}, settings.shape);
  const Collective call{.algorithm = Algorithm::kAutoFixed, .count = 1 << 17};
  Result<CallPlan> plan = plan_call(call, roster, 0, settings);
  Schedule& schedule = plan->schedule;

  std::vector<std::byte> input(call.count * sizeof(float));
  std::vector<std::byte> output(input.size());
  std::vector<std::byte> scratch(schedule.scratch_bytes);
  std::vector<uint64_t> progress(schedule.incoming_words());
  const auto log = std::ranges::find(schedule.incoming, 1, &Stream::peer);
  std::memcpy(&scratch[log->ranges.front().to.offset], &record, sizeof record);
  progress[log - schedule.incoming.begin()] = settings.slot_bytes();
  progress[0] = settings.slot_bytes();  // Its own first record, which decides nothing.
  const auto storage = MemoryStorage::make(call, roster, 0, schedule, settings.slot_bytes(),
                                           {{{input, output}}, scratch, progress});
  const Result<ChangedStreams> changed = plan->growth->extend(schedule, **storage);
  return changed ? Status() : changed.error();
}

TEST(SlicedAllReduce, RefusesARecordThatNoPlanAllows) {
  EXPECT_TRUE(resume_with({.blocks = {1, 1}, .workers = {{{3}, {2}}}}));
  for (const Decisions& record : {Decisions{.blocks = {1, 0}, .workers = {{{4}}}},
                                  Decisions{.blocks = {0, Decisions::kMostBlocks + 1}},
                                  Decisions{.blocks = {Decisions::kMostBlocks, 0}}}) {
    const Status status = resume_with(record);
    ASSERT_FALSE(status);
    EXPECT_THAT(status.error().message, testing::HasSubstr("host1's decisions"));
  }
}

TEST(SlicedAllReduce, AsksARankThatCopiesForItsInputAheadOfTheStreams) {
  const Settings settings{.shape = {1, 1, 8}, .link_rate = Rate::from_bits_per_second(400e9)};
  const Roster roster = *Roster::make(std::vector<HostId>{0, 1, 2, 3, 4, 5, 6, 7}, settings.shape);
  const Collective call{.algorithm = Algorithm::kAutoFixed, .count = 1 << 20};
  const Result<CallPlan> plan = plan_call(call, roster, 0, settings);
  ASSERT_NE(plan->growth, nullptr);

  StagingBoard board{};
  board.stages_input = 1;
  board.least_slice_bytes = 64 << 10;
  board.lead_bytes = 8 * board.least_slice_bytes;
  std::vector<std::byte> tensor(call.count * sizeof(float));
  const RankMemory rank{.input = tensor, .staging = {{&board, [] {}}}};
  const StagingTracker tracker(plan->schedule, settings.slot_bytes(), {&rank, 1});
  EXPECT_EQ(tracker.input_present(input_at(0), 100), 0);
  EXPECT_EQ(board.input[7], StagingBoard::Input::kWanted);
  EXPECT_EQ(board.input[8], StagingBoard::Input::kAbsent);
}

// Racks of very different sizes, whose hosts have any number of ranks.
Roster draw_roster(const Shape& shape, Random& random) {
  std::vector<HostId> hosts;
  const uint64_t most = 1 + random.below(shape.hosts_per_leaf);
  const bool is_even = random.chance(0.3);
  for (int rack = 0; rack < shape.leaves; ++rack) {
    for (auto left = static_cast<int>(is_even ? most : 1 + random.below(most)); left > 0; --left) {
      hosts.insert(hosts.end(), 1 + random.below(2), shape.host_at(rack, left - 1));
    }
  }
  return *Roster::make(hosts, shape);
}

TEST(SlicedAllReduce, FitsTheWorkspaceThatTheLibraryGivesIt) {
  Random random(1);
  int sliced = 0;
  for (int trial = 0; trial < 900; ++trial) {
    const Settings settings{.shape = {1 + static_cast<int>(random.below(20)), 1 << random.below(6),
                                      1 << random.below(8)},
                            .link_rate = Rate::from_bits_per_second(100e9),
                            .payload_bytes = 1024 << random.below(4),
                            .lanes = 1 << random.below(4)};
    const Roster roster = draw_roster(settings.shape, random);
    const Collective call{.algorithm = Algorithm::kAutoFixed,
                          .element = random.chance(0.5) ? Element::kFloat32 : Element::kByte,
                          .reduction = Reduction::kAverage,
                          .count = 1 + random.below(uint64_t{1} << (18 + random.below(13)))};
    const HostId self = roster.hosts()[random.below(roster.members())];
    const Result<CallPlan> plan = plan_call(call, roster, self, settings);
    ASSERT_TRUE(plan) << plan.error().message;
    if (plan->growth == nullptr) continue;
    ++sliced;
    const Schedule& schedule = plan->schedule;
    const uint64_t words = schedule.incoming_words() + schedule.outgoing_words();
    EXPECT_LE(schedule.scratch_bytes + words * sizeof(uint64_t),
              most_workspace_if_sliced(call, roster, settings.slot_bytes() * settings.lanes))
        << "trial " << trial;
  }
  EXPECT_GT(sliced, 100);
}

TEST(SlicedAllReduce, BeginsWithStreamsOnlyForItsRowItsColumnAndItsLogs) {
  const Settings settings{.shape = {64, 32, 32}, .link_rate = Rate::from_bits_per_second(400e9)};
  std::vector<HostId> hosts(settings.shape.hosts());
  std::iota(hosts.begin(), hosts.end(), 0);
  const Roster roster = *Roster::make(hosts, settings.shape);
  const Result<CallPlan> plan =
      plan_call({.algorithm = Algorithm::kAutoFixed, .count = 1 << 28}, roster, 0, settings);
  ASSERT_NE(plan->growth, nullptr);
  EXPECT_LE(plan->schedule.outgoing.size(), 2 * 31 + 2 * 63 + 39 + 1);  // And whom it sponsors.
  EXPECT_GT(plan->schedule.most_streams, 1600);
}

// Ranks that come back under an old id are refused by their sponsor, whichever plan they take.
TEST(SlicedAllReduce, BeginsWithAStreamToEachHostsSponsor) {
  const Settings settings{.shape = {5, 16, 16}, .link_rate = Rate::from_bits_per_second(400e9)};
  std::vector<HostId> hosts(78);
  std::iota(hosts.begin(), hosts.end(), 0);
  const Roster roster = *Roster::make(hosts, settings.shape);
  for (const HostId host : hosts) {
    const Result<CallPlan> plan = plan_call({.count = 1 << 22}, roster, host, settings);
    ASSERT_NE(plan->growth, nullptr);
    const auto sponsor = static_cast<HostId>(Relief().sponsor_of(host, roster.members()));
    const auto is_log_to_sponsor = [&](const Stream& stream) {
      return stream.peer == sponsor && stream.ordinal == 0 && stream.grows;
    };
    EXPECT_TRUE(std::ranges::any_of(plan->schedule.outgoing, is_log_to_sponsor)) << host;
  }
}

TEST(SlicedAllReduce, IsChosenOnlyIfMostHostsAreInLargeRacks) {
  const auto is_chosen = [](Algorithm algorithm, const std::vector<int>& racks) {
    const Settings settings{.shape = {32, 16, 32}, .link_rate = Rate::from_bits_per_second(400e9)};
    std::vector<HostId> hosts;
    for (int rack = 0; rack < std::ssize(racks); ++rack) {
      for (int each = 0; each < racks[rack]; ++each) {
        hosts.push_back(settings.shape.host_at(rack, each));
      }
    }
    return is_sliced({.algorithm = algorithm, .count = 1 << 24},
                     *Roster::make(hosts, settings.shape), settings);
  };
  EXPECT_TRUE(is_chosen(Algorithm::kAuto, {16}));
  EXPECT_TRUE(is_chosen(Algorithm::kAuto, {16, 16, 11}));
  EXPECT_FALSE(is_chosen(Algorithm::kAuto, {8, 8, 8, 8}));
  EXPECT_FALSE(is_chosen(Algorithm::kAuto, std::vector(32, 1)));
  EXPECT_TRUE(is_chosen(Algorithm::kAutoFixed, {8, 8, 8, 8}));
  EXPECT_FALSE(is_chosen(Algorithm::kAutoFixed, {4, 4, 4, 4}));
  EXPECT_FALSE(is_chosen(Algorithm::kTwoLevel, {32, 32}));
}

TEST(SlicedAllReduce, LeavesAReliefItsProgressWhenAnotherCableSlows) {
  const Settings settings{.shape = {2, 16, 16}, .link_rate = Rate::from_bits_per_second(400e9)};
  std::vector<HostId> hosts(settings.shape.hosts());
  std::iota(hosts.begin(), hosts.end(), 0);
  const Roster roster = *Roster::make(hosts, settings.shape);
  const Collective call{.count = 1 << 23};
  ASSERT_TRUE(is_sliced(call, roster, settings));
  const auto keeps_any = [&](const Relief& before, const Relief& after) {
    const Schedule schedule = *plan(call, roster, 0, settings, after);
    return std::ranges::any_of(schedule.incoming, [&](const Stream& stream) {
      return stream.most_kept(after.epochs_shared_with(before), settings.slot_bytes()) > 0;
    });
  };
  HostRates rates(hosts.size(), kFullRate);
  rates[3] = kFullRate / 2;
  const Relief first = Relief::of(rates);
  rates[20] = kFullRate / 2;
  EXPECT_TRUE(keeps_any(first, first.changed_at(0, 4, rates)));
  EXPECT_FALSE(keeps_any({}, Relief().changed_at(0, 4, rates))) << "that plan was sliced";
}

TEST(SlicedAllReduce, LeavesASmallTensorToAFixedPlan) {
  const Settings settings{.shape = {1, 2, 8}, .link_rate = Rate::from_bits_per_second(400e9)};
  const Roster roster = *Roster::make(std::vector<HostId>{0, 1, 2, 3, 4, 5, 6, 7}, settings.shape);
  EXPECT_TRUE(is_sliced({.algorithm = Algorithm::kAutoFixed, .count = 1 << 20}, roster, settings));
  EXPECT_FALSE(is_sliced({.algorithm = Algorithm::kAutoFixed, .count = 1 << 17}, roster, settings));
  const Result<CallPlan> sliced =
      plan_call({.algorithm = Algorithm::kAutoFixed, .count = 1000}, roster, 0, settings);
  EXPECT_EQ(sliced->growth, nullptr);
  EXPECT_EQ(
      sliced->schedule.choices,
      plan({.algorithm = Algorithm::kAutoFixed, .count = 1000}, roster, 0, settings)->choices);
}

}  // namespace
}  // namespace weft::sliced_test
