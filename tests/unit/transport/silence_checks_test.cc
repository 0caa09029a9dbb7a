#include "core/transport/silence_checks.h"

#include <gtest/gtest.h>

#include <deque>

#include "core/steering/steering.h"
#include "core/topology/planner.h"

namespace weft::silence_checks_test {
namespace {

// Host 0 has missed one scout to host 1, on the path by spine 0.
class MissingScout : public testing::Test {
 protected:
  static constexpr HostId kPeer = 1;
  static constexpr PathId kPath = 0;

  MissingScout() {
    steering_.emplace_back(settings_, timing_, 0, 1, observer_, Calendar(now, Date()), steering_, 0)
        .install(plan_paths(settings_.shape, 0), now);
    planes_.emplace(settings_.shape, 0, steering_);
    checks.emplace(timing_, *planes_, 1000, 1);
    table().to_host(kPeer)->suspend(kPath, now);
    table().to_host(kPeer)->note_missing_scout(kPath, /*is_repeat=*/false, now);
    checks->watch(kFirstPlane, kPeer, kPath, now);
  }

  PathTable& table() { return planes_->paths(); }

  void set_drained(bool is_drained) {
    PathSet paths = plan_paths(settings_.shape, 0);
    paths.version = table().path_set().version + 1;
    if (is_drained) paths.drained = std::vector{Link{NodeId::leaf(0), NodeId::spine(0)}};
    steering_[0].install(std::move(paths), now);
  }

  // Returns how many packets were sent. The priority class always gets through.
  int check_for(Duration time, bool passes_data) {
    int sent = 0;
    for (const Instant end = now + time; now < end; now += 1ms) {
      for (const Packet& check : checks->take_due(now)) {
        ++sent;
        if (check.kind == PacketKind::kScout && !passes_data) continue;
        if (const auto answer = checks->receive(check, now)) checks->receive(*answer, now);
      }
    }
    return sent;
  }

  std::vector<std::string> named() {
    std::vector<std::string> names;
    for (const TroubledPath& each : table().troubled_paths()) {
      if (each.silence) names.emplace_back(each.to_host ? "the plane" : "the path");
    }
    return names;
  }

  Instant now;
  std::optional<SilenceChecks> checks;

 private:
  const Settings settings_{.shape = {.leaves = 2, .spines = 2, .hosts_per_leaf = 1},
                           .link_rate = Rate::from_bits_per_second(10e9)};
  Timing timing_{settings_};
  Observer observer_;
  std::deque<Steering> steering_;
  std::optional<Planes> planes_;
};

TEST_F(MissingScout, IsCheckedAgainAfterADrainAndNotDuringIt) {
  const auto drain_for_a_while = [&] {
    set_drained(true);
    EXPECT_EQ(check_for(3s, /*passes_data=*/true), 0);
    set_drained(false);
  };
  check_for(2s, /*passes_data=*/false);
  drain_for_a_while();
  check_for(1s, /*passes_data=*/false);
  EXPECT_EQ(named(), std::vector<std::string>{"the path"});
  drain_for_a_while();
  check_for(1s, /*passes_data=*/true);
  EXPECT_TRUE(named().empty());
}

TEST_F(MissingScout, IsNotHeldAgainstItsPathIfTheWholePlaneToThatPeerIsSilent) {
  check_for(2s, /*passes_data=*/false);
  ASSERT_EQ(named(), std::vector<std::string>{"the path"});
  table().note_missing_scout(kPeer, /*is_repeat=*/false, now);
  checks->watch(kFirstPlane, kPeer, kNoPath, now);
  check_for(2s, /*passes_data=*/false);
  EXPECT_EQ(named(), std::vector<std::string>{"the plane"});
}

}  // namespace
}  // namespace weft::silence_checks_test
