#include "core/steering/path_group.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "core/transport/delay_meter.h"
#include "core/transport/path_search.h"
#include "example_fabric.h"

namespace weft::path_group_test {
namespace {

using testing::ElementsAre;

// The paths from leaf 0 to leaf 1, preferred in the order of their spines.
class Paths : public testing::Test {
 protected:
  void start(int paths_in_use) {
    settings_.paths_in_use = paths_in_use;
    policy_ = make_policy({settings_, timing_, 0, random_});
    group_.emplace(settings_, timing_, policy_->chooser_for(1), 0);
    std::vector<Path> paths;
    for (PathId id = 0; id < 8; ++id) {
      paths.push_back({id, {NodeId::leaf(0), NodeId::spine(id), NodeId::leaf(1)}});
    }
    group_->set_paths(paths);
    group_->review(links_, {});
  }

  void judge(Link link, Condition condition) {
    links_.judge({.link = link, .condition = condition}, {});
    group_->review(links_, {});
  }

  std::set<int> spines_used() {
    std::set<int> spines;
    for (int packet = 0; packet < 200; ++packet) spines.insert(group_->choose_for_data(8, {}));
    return spines;
  }

  Settings settings_ = example_fabric();
  Timing timing_{settings_};
  Random random_{1};
  Observer observer_;
  LinkTable links_{timing_, NodeId::host(0), observer_};
  std::unique_ptr<PathPolicy> policy_;
  std::optional<PathGroup> group_;
};

TEST_F(Paths, AreUsedExactlyInTurnWhileNothingIsKnown) {
  start(0);
  std::vector<int> packets(8);
  for (int packet = 0; packet < 800; ++packet) ++packets[group_->choose_for_data(8, {})];
  EXPECT_THAT(packets, testing::Each(100));
}

TEST_F(Paths, ThatAreDrainedWinNoSearchByLuck) {
  start(0);
  group_->review(links_, std::array{Link::up(0, 1)});
  PathSearch search;
  for (int round = 0; round < 6; ++round) search.scout_arrived(1, PathSearch::kFull);
  EXPECT_THAT(search.best_paths(*group_, true), ElementsAre());
  PathSearch lucky = search;
  for (int round = 0; round < 2; ++round) lucky.scout_arrived(0, PathSearch::kFull);
  EXPECT_THAT(lucky.best_paths(*group_, true), ElementsAre(0));

  // It is still better than failing the transfer.
  for (int round = 0; round < 6; ++round) search.scout_arrived(1, PathSearch::kFull);
  EXPECT_THAT(search.best_paths(*group_, true), ElementsAre(1));
}

TEST_F(Paths, ThatWereSetAsideReturnWhenTheOneKeptIsDrained) {
  start(0);
  group_->keep_to(std::array<PathId, 1>{1});
  group_->review(links_, std::array{Link::up(0, 1)});
  EXPECT_THAT(spines_used(), ElementsAre(0, 2, 3, 4, 5, 6, 7));
}

TEST_F(Paths, ThatAreDrainedGetControlPacketsOnlyIfTheyAloneKeepPassingChecks) {
  start(0);
  group_->review(links_, std::array{Link::up(0, 1)});
  const std::array<PathId, 1> drained{1};
  uint32_t check = 0;
  while (check < 3) group_->prove(++check, drained);
  for (int packet = 0; packet < 100; ++packet) ASSERT_NE(group_->choose_for_control(), 1);
  while (check < 8) group_->prove(++check, drained);
  EXPECT_EQ(group_->choose_for_control(), 1);
}

TEST_F(Paths, GiveWayToSparesWhenTheyFailOrAreSuspended) {
  start(2);
  judge(Link::down(0, 1), Condition::kLossy);
  group_->suspend(1, {});
  EXPECT_THAT(spines_used(), ElementsAre(2, 3));
}

TEST_F(Paths, AreScoutedEverySecondHoweverLongTheyHaveRested) {
  start(2);
  group_->suspend(1, {});
  for (const Duration age : {600s, 601s, 602s}) {
    EXPECT_EQ(group_->take_scout(Instant() + age), 1);
  }
}

TEST_F(Paths, AvoidALinkThatIsInDoubtUntilItIsCleared) {
  start(2);
  judge(Link::down(0, 1).reversed(), Condition::kLossy);
  EXPECT_THAT(spines_used(), ElementsAre(0, 1));
  links_.set_doubt(Link::down(0, 1), true, {});
  group_->review(links_, {});
  EXPECT_THAT(spines_used(), ElementsAre(1, 2));
  EXPECT_FALSE(links_.has_failed(Link::down(0, 1)));
  links_.set_doubt(Link::down(0, 1), false, {});
  group_->review(links_, {});
  EXPECT_THAT(spines_used(), ElementsAre(0, 1));
}

TEST_F(Paths, OfferEverySpareThatHasNotFailedToDataThatKeepsBeingLost) {
  start(2);
  judge(Link::down(7, 1), Condition::kLossy);
  group_->suspend(6, {});
  std::set<int> spines;
  for (int packet = 0; packet < 200; ++packet) {
    const std::optional<PathId> spare = group_->choose_spare();
    spines.insert(spare ? *spare : -1);
  }
  EXPECT_THAT(spines, ElementsAre(-1, 2, 3, 4, 5, 6));
}

TEST_F(Paths, IgnoreAFailureInTheOtherDirection) {
  start(2);
  judge(Link::down(0, 0), Condition::kBlackholed);
  EXPECT_THAT(spines_used(), ElementsAre(0, 1));
}

TEST_F(Paths, FallBackOnTheLeastBadAndNeverRunOut) {
  start(0);
  for (int spine = 2; spine < 8; ++spine) judge(Link::up(0, spine), Condition::kBlackholed);
  judge(Link::up(0, 0), Condition::kTooSlow);
  judge(Link::up(0, 1), Condition::kLossy);
  EXPECT_THAT(spines_used(), ElementsAre(0));
  judge(Link::up(0, 0), Condition::kBlackholed);
  EXPECT_THAT(spines_used(), ElementsAre(1));
  judge(Link::up(0, 1), Condition::kBlackholed);
  EXPECT_THAT(spines_used(), testing::SizeIs(8));
}

TEST_F(Paths, ThatAreProvenCarryDataOnlyWhenNoneIsSound) {
  start(0);
  for (int spine = 1; spine < 8; ++spine) judge(Link::up(0, spine), Condition::kBlackholed);
  group_->prove(1, std::array<PathId, 1>{5});
  EXPECT_THAT(spines_used(), ElementsAre(0));
  EXPECT_EQ(group_->choose_for_control(), 5);
  judge(Link::up(0, 0), Condition::kLossy);
  group_->prove(1, std::array<PathId, 1>{5});
  EXPECT_THAT(spines_used(), ElementsAre(5));
}

TEST_F(Paths, ThatPassedOneCheckGiveWayToThoseThatPassedTwo) {
  start(0);
  for (int spine = 0; spine < 8; ++spine) judge(Link::up(0, spine), Condition::kLossy);
  group_->prove(1, std::array<PathId, 2>{2, 5});
  EXPECT_THAT(spines_used(), ElementsAre(2, 5));
  group_->prove(2, std::array<PathId, 2>{5, 7});
  EXPECT_THAT(spines_used(), ElementsAre(5));
  group_->prove(3, std::array<PathId, 1>{1});
  EXPECT_THAT(spines_used(), ElementsAre(1));
}

// Two clocks drift apart by 10 ms in all.
TEST_F(Paths, DoNotTakeTheClocksDriftForLength) {
  start(0);
  judge(Link::up(0, 0), Condition::kBlackholed);
  DelayMeter delays(timing_);
  Instant one_way;
  for (int reference = 0; reference < 20'000; ++reference, one_way += 500ns) {
    const PathId path = group_->choose_for_reference();
    const Duration cable = path == 7 ? 3us : 0us;
    group_->correct_length(
        path, delays.add_reference(Timestamp::of(one_way + cable), group_->extra_length(path)));
  }
  // The path that was out shows no queue on its return, and true differences are kept.
  const Duration seen = delays.queueing_delay(Timestamp::of(one_way), group_->extra_length(0));
  EXPECT_LT(std::chrono::abs(seen), timing_.feedback / 2);
  EXPECT_NEAR(ratio(group_->extra_length(7) - group_->extra_length(1), 1us), 3, 0.5);
  for (PathId path = 0; path < 8; ++path) {
    EXPECT_LT(std::chrono::abs(group_->extra_length(path)), timing_.feedback);
  }
}

// Spine 0 runs at a quarter of the others' rate, and together they can just carry the load.
TEST_F(Paths, SettleOnTheSharesThatTheLinksCanCarry) {
  start(0);
  const Duration service = scaled(timing_.packet, 7.25);
  std::vector<Instant> free_at(8);
  std::multimap<Instant, PathSample> returning;
  int on_the_slow_link = 0;
  DelayMeter delays(timing_);
  Instant now;
  for (int packet = 0; packet < 60'000; ++packet, now += timing_.packet) {
    for (; !returning.empty() && returning.begin()->first <= now;
         returning.erase(returning.begin())) {
      PathSample sample = returning.begin()->second;
      sample.excess = sample.delay - delays.mean_delay();
      sample.age = timing_.round_trip + delays.mean_delay();
      sample.jump = sample.delay - delays.latest_delay();
      group_->learn(sample, now);
      if (!sample.is_scout) delays.add_delay(sample.delay, static_cast<int>(returning.size()));
    }
    if (const std::optional<PathId> scouted = group_->take_scout(now)) {
      const Instant start = std::max(free_at[*scouted], now);
      returning.insert(
          {start + timing_.round_trip, {.path = *scouted, .delay = start - now, .is_scout = true}});
    }
    const SpineId spine = group_->choose_for_data(8, now);
    const Instant start = std::max(free_at[spine], now);
    free_at[spine] = start + service * (spine == 0 ? 4 : 1);
    returning.insert({start + timing_.round_trip, {spine, start - now}});
    on_the_slow_link += packet >= 31'000 && spine == 0 ? 1 : 0;
  }
  EXPECT_NEAR(on_the_slow_link, 1000, 20);
  EXPECT_LT(free_at[0] - now, timing_.round_trip);
}

}  // namespace
}  // namespace weft::path_group_test
