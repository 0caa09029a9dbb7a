#include "core/health/prober.h"

#include <gtest/gtest.h>

#include <map>

#include "example_fabric.h"

namespace weft {
namespace {

const Settings kSettings = example_fabric();
const Timing kTiming(kSettings);
constexpr Link kUp = Link::up(0, 2);
constexpr Link kOwnCable{NodeId::host(0), NodeId::leaf(0)};

// Host 0's prober, on a fabric that is nothing but a chance of loss for each link.
class Court {
 public:
  Court(std::map<Link, double> losses, uint64_t seed) : losses_(std::move(losses)), random_(seed) {}

  void test_link(Link link) {
    prober_.test_link(link, now_);
    run_for(100 * kTiming.probe_patience / 4);
  }

  void run_for(Duration duration) {
    const Instant end = now_ + duration;
    for (; now_ < end;
         now_ = std::clamp(prober_.deadline(), now_ + 100ns, std::max(end, now_ + 100ns))) {
      prober_.expire(now_);
      for (const LinkState& state : links.changes_since(followed_)) {
        prober_.link_changed(state, now_);
      }
      while (const std::optional<Packet> probe = prober_.transmit(now_)) {
        if (survives(probe->segments)) prober_.probe_returned(*probe, now_);
      }
    }
  }

  void mend() { losses_.clear(); }

  Observer observer;
  LinkTable links{kSettings.shape, kTiming, NodeId::host(0), observer};

 private:
  bool survives(const SegmentList& route) {
    NodeId from = NodeId::host(0);
    for (NodeId to : route.nodes) {
      if (!to.is_none() && random_.chance(losses_[{std::exchange(from, to), to}])) return false;
    }
    return true;
  }

  std::map<Link, double> losses_;
  Random random_;
  ProbeRoutes routes_{kSettings.shape, 0, links};
  Prober prober_{kSettings.shape, kTiming, routes_, links, random_};
  uint32_t followed_ = 0;
  Instant now_;
};

// In how many of a hundred trials of kUp `link` ends up failed.
int convictions(const std::map<Link, double>& losses, Link link) {
  int count = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Court court(losses, seed);
    court.test_link(kUp);
    count += court.links.is_healthy(link) ? 0 : 1;
  }
  return count;
}

// One trial may miss a fault, since the next lost packet starts another. It may not invent one.
TEST(Prober, FailsALinkThatLosesTwoPercentAndSparesItsReverse) {
  EXPECT_GE(convictions({{kUp, 0.02}}, kUp), 90);
  EXPECT_EQ(convictions({{kUp, 0.02}}, kUp.reversed()), 0);
}

TEST(Prober, FindsTheGuiltyDirectionWhenTheOtherWasSuspected) {
  EXPECT_EQ(convictions({{kUp.reversed(), 1}}, kUp.reversed()), 100);
  EXPECT_EQ(convictions({{kUp.reversed(), 1}}, kUp), 0);
}

TEST(Prober, LeavesALinkThatLosesOneInAThousand) {
  EXPECT_EQ(convictions({{kUp, 0.001}}, kUp), 0);
}

TEST(Prober, DoesNotBlameALinkForTheOtherHalfOfItsPaths) {
  EXPECT_EQ(convictions({{Link::down(2, 1), 1}, {Link::down(2, 3), 0.5}}, kUp), 0);
}

TEST(Prober, BlamesItsOwnCableWhenItIsTheSickOne) {
  EXPECT_EQ(convictions({{kOwnCable, 0.05}}, kUp), 0);
  EXPECT_GE(convictions({{kOwnCable, 0.05}}, kOwnCable), 90);
}

TEST(Prober, BringsALinkBackOnceItIsMendedAndNotBefore) {
  Court court({{kUp, 0.02}}, 1);
  court.test_link(kUp);
  court.run_for(1s);
  EXPECT_EQ(court.links.state_of(kUp).version, 1U);
  court.mend();
  court.run_for(10ms);
  EXPECT_TRUE(court.links.is_healthy(kUp));
}

}  // namespace
}  // namespace weft
