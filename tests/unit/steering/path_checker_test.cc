#include "core/steering/path_checker.h"

#include <gtest/gtest.h>

#include "core/topology/planner.h"

namespace weft::path_checker_test {
namespace {

// Host 0, which is asked by host 1 on the other leaf.
class CheckedHost : public testing::Test {
 protected:
  explicit CheckedHost(int spines = 2)
      : settings_{.shape = {.leaves = 2, .spines = spines, .hosts_per_leaf = 1},
                  .link_rate = Rate::from_bits_per_second(400e9)} {
    paths_.install(plan_paths(settings_.shape, 0));
    map_.install(paths_.path_set());
  }

  void fail_uplink(SpineId spine) {
    links_.judge({.link = Link::up(0, spine), .condition = Condition::kLossy}, {});
  }

  // The size of the packets with which it answers.
  int answer(const PathCheck& question) {
    path_checker_.receive(question, 1, 0, {});
    path_checker_.expire(path_checker_.deadline());
    int length = -1;
    while (const std::optional<Packet> packet = map_.transmit()) length = packet->length;
    return length;
  }

  Settings settings_;
  Timing timing_{settings_};
  Random random_{1};
  Observer observer_;
  LinkTable links_{timing_, NodeId::host(0), observer_};
  PathTable paths_{settings_, timing_, 0, links_, random_};
  FabricMap map_{0, links_, random_};
  PathChecker path_checker_{settings_, timing_, map_, links_, paths_};
};

// Small packets would prove a path with a wrong MTU, and data would then keep to it.
TEST_F(CheckedHost, AnswersAtFullSizeIfItsDataWillFollowTheResult) {
  fail_uplink(0);
  fail_uplink(1);
  EXPECT_EQ(answer({.id = 1}), settings_.slot_bytes());
}

TEST_F(CheckedHost, AnswersBrieflyWhileItHasASoundPath) {
  fail_uplink(0);
  const int length = answer({.id = 1, .length = static_cast<uint16_t>(settings_.slot_bytes())});
  EXPECT_GT(length, 0);
  EXPECT_LT(length, 100);
}

TEST_F(CheckedHost, CountsAnAnswerThatAFullQueueShedsAndGivesItWhenAskedAgain) {
  while (map_.shed_messages() == 0) map_.send({}, 1);
  EXPECT_EQ(answer({.id = 1}), 0);
  EXPECT_EQ(map_.shed_messages(), 2);
  EXPECT_GT(answer({.id = 2}), 0);
}

// A path may pass the shortest packets and drop acknowledgements.
TEST_F(CheckedHost, AnswersAtGreaterLengthIfChecksKeepComing) {
  for (uint32_t id = 1; id <= 3; ++id) EXPECT_LT(answer({.id = id}), 100);
  EXPECT_GT(answer({.id = 4}), 200);
}

class WidelyCheckedHost : public CheckedHost {
 protected:
  static constexpr int kSpines = PathCheck::kMostPaths + 8;
  WidelyCheckedHost() : CheckedHost(kSpines) {}
};

TEST_F(WidelyCheckedHost, NamesMorePathsThanOnePacketHolds) {
  for (PathId path = 0; path < kSpines; ++path) path_checker_.receive({.id = 1}, 1, path, {});
  path_checker_.expire(path_checker_.deadline());
  size_t named = 0;
  while (const std::optional<Packet> packet = map_.transmit()) {
    if (packet->path == kSpines - 1) named += PathCheck::from(*packet).value().heard.size();
  }
  EXPECT_EQ(named, kSpines);
}

// Its answer would name only the path that had held it back.
TEST_F(CheckedHost, DoesNotAnswerACopyThatComesLongAfterTheFirst) {
  answer({.id = 1});
  path_checker_.receive({.id = 1}, 1, 1, Instant() + 10 * timing_.probe_return);
  EXPECT_EQ(path_checker_.deadline(), kNever);
}

TEST_F(CheckedHost, TellsItsOtherLanesOfAnAnswerOnceByHoweverManyPathsItComes) {
  int changes = 0;
  paths_.lead([&](const PathTable::Change&) { ++changes; });
  const auto changes_for = [&](const PathCheck& check) {
    changes = 0;
    for (const PathId path : {0, 1}) path_checker_.receive(check, 1, path, {});
    return changes;
  };
  EXPECT_EQ(changes_for({.id = 1, .step = 1, .heard = {0}}), 1);
  EXPECT_EQ(changes_for({.id = 1, .step = 1, .heard = {1}}), 1);
  EXPECT_EQ(changes_for({.id = 2, .step = 1, .heard = {1}}), 1);
  paths_.follow({});  // News of links may undo a proof.
  EXPECT_EQ(changes_for({.id = 2, .step = 1, .heard = {1}}), 1);
}

}  // namespace
}  // namespace weft::path_checker_test
