#include "core/health/neighbour.h"

#include <gtest/gtest.h>

#include "core/base/random.h"
#include "example_fabric.h"

namespace weft {
namespace {

const Settings kSettings = example_fabric();
const Timing kTiming(kSettings);
constexpr NodeId kLeaf = NodeId::leaf(0);
constexpr NodeId kSpine = NodeId::spine(0);

struct End {
  End(NodeId self, NodeId other, uint64_t life)
      : table(kSettings.shape, kTiming, self, observer),
        neighbour(self, other, life, table, kTiming) {}

  Observer observer;
  LinkTable table;
  Neighbour neighbour;
};

class Neighbours : public testing::Test {
 protected:
  // Returns how many notices were sent.
  int talk(double loss, int turns = 2000) {
    int notices = 0;
    for (int turn = 0; turn < turns; ++turn) {
      now_ += kTiming.notice_repeat;
      for (auto [from, to] : {std::pair{&*leaf_, &*spine_}, std::pair{&*spine_, &*leaf_}}) {
        while (const std::optional<Packet> notice = from->neighbour.transmit(true, now_)) {
          ++notices;
          recorded_.push_back(*notice);
          if (!random_.chance(loss)) to->neighbour.receive(*notice, now_);
        }
      }
    }
    return notices;
  }

  void fail_every_uplink() {
    for (int leaf = 0; leaf < 4; ++leaf) {
      for (int spine = 0; spine < 8; ++spine) {
        leaf_->table.judge(Link::up(leaf, spine), Condition::kLossy, 0.02, now_);
      }
    }
  }

  Instant now_;
  Random random_{1};
  std::vector<Packet> recorded_;
  std::optional<End> leaf_{std::in_place, kLeaf, kSpine, 11};
  std::optional<End> spine_{std::in_place, kSpine, kLeaf, 21};
};

TEST_F(Neighbours, AgreeThoughHalfTheirNoticesAreLostAndThenFallSilent) {
  fail_every_uplink();
  spine_->table.judge(Link::down(0, 1), Condition::kDark, 1, now_);
  talk(0.5);
  EXPECT_EQ(leaf_->table.states().size(), 33U);
  EXPECT_EQ(spine_->table.states().size(), 33U);
  EXPECT_EQ(talk(0), 0);
}

TEST_F(Neighbours, TellOneThatRestartsAllThatItForgot) {
  fail_every_uplink();
  talk(0);
  spine_.emplace(kSpine, kLeaf, 22);
  talk(0.3);
  EXPECT_TRUE(spine_->neighbour.has_caught_up());
  EXPECT_EQ(spine_->table.states().size(), 32U);
}

TEST_F(Neighbours, DoNotCatchUpFromARecording) {
  talk(0);
  fail_every_uplink();
  spine_.emplace(kSpine, kLeaf, 22);
  for (const Packet& old : recorded_) spine_->neighbour.receive(old, now_);
  EXPECT_FALSE(spine_->neighbour.has_caught_up());
}

TEST_F(Neighbours, KeepAFailureWhenTheOlderAllClearIsReplayed) {
  const Link link = Link::up(0, 3);
  for (Condition condition : {Condition::kLossy, Condition::kHealthy, Condition::kBlackholed}) {
    leaf_->table.judge(link, condition, 0, now_);
    talk(0, 5);
  }
  std::ranges::reverse(recorded_);
  for (const Packet& old : recorded_) spine_->neighbour.receive(old, now_);
  EXPECT_EQ(spine_->table.condition_of(link), Condition::kBlackholed);
  EXPECT_EQ(spine_->table.state_of(link).relapses, 1);
}

}  // namespace
}  // namespace weft
