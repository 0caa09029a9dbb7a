#include "core/health/cable_monitor.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "unit/health/gossip_network.h"

namespace weft::cable_monitor_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const Link kUp = Link::up(0, 0);
const Link kDown = kUp.reversed();

// Host 0 probes its leaf's cable to spine 0, one probe in each tenth of a round trip.
class CableMonitorTest : public testing::Test {
 protected:
  static constexpr int kStepsPerRoundTrip = 10;

  void label(Link link, Condition condition = Condition::kBlackholed) {
    host.links.judge({.link = link, .condition = condition}, now);
  }

  CableMonitor& monitor() {
    if (!monitor_) monitor_.emplace(settings, timing, host.map, host.links, host.random, kUp, now);
    return *monitor_;
  }

  // Stops at the first verdicts, and returns them in words.
  std::vector<std::string> run(int round_trips) {
    std::vector<std::string> verdicts;
    for (int left = round_trips * kStepsPerRoundTrip; left > 0 && verdicts.empty(); --left) {
      now += timing.round_trip / kStepsPerRoundTrip;
      while (!in_flight_.empty() && in_flight_.begin()->first <= now) {
        monitor().probe_returned(in_flight_.extract(in_flight_.begin()).mapped(), now, now);
      }
      for (const LinkState& state : monitor().advance(now)) {
        verdicts.push_back(state.link.name() + (state.failed() ? " fails" : " works"));
      }
      if (data_is_lost_on) monitor().receive({.link = *data_is_lost_on, .losses = 1}, now);
      if (monitor().rate(now) == ProbeRate::kNone) continue;
      const Packet probe = monitor().next_probe(now);
      if (!drops(probe)) in_flight_.emplace(now + delay(probe), probe);
    }
    return verdicts;
  }

  static bool is_detour(const Packet& probe) { return probe.segments.nodes[3].is_spine(); }
  static bool is_control(const Packet& probe) { return probe.segments.nodes[1].is_host(); }

  Settings settings{.shape = {.leaves = 4, .spines = 3, .hosts_per_leaf = 2},
                    .link_rate = Rate::from_bits_per_second(400e9),
                    .rate_is_nominal = true};
  Timing timing{settings};
  GossipNetwork::Host host{timing, settings.shape, 0, 1};
  Instant now = Instant() + 1s;
  std::optional<Link> data_is_lost_on;
  std::function<bool(const Packet&)> drops = [](const Packet&) { return false; };
  std::function<Duration(const Packet&)> delay = [this](const Packet&) {
    return timing.round_trip / 2;
  };

 private:
  std::optional<CableMonitor> monitor_;
  std::multimap<Instant, Packet> in_flight_;
};

TEST_F(CableMonitorTest, DetoursOverLinksThatHaveSinceFailedProveNothing) {
  label(kDown);
  // All but the last detour, which the first few probes do not take, cross a wrong MTU.
  std::vector<Link> broken;
  Random copy = host.random;
  FabricMap same(0, host.links, copy);
  same.install(host.paths);
  const Loops loops = same.loops_through(kUp);
  for (const SegmentList& route : loops.routes[Loops::kUp]) {
    broken.push_back({route.nodes[2], route.nodes[3]});
  }
  broken.pop_back();
  monitor();
  for (const Link link : broken) label(link);
  const auto is_broken = [&](const Packet& probe) {
    return probe.length > 0 &&
           std::ranges::any_of(broken, [&](Link link) { return crosses(probe, link); });
  };
  drops = [&](const Packet& probe) { return crosses(probe, kDown) || is_broken(probe); };
  data_is_lost_on = kUp;
  EXPECT_THAT(run(500), IsEmpty());

  drops = [](const Packet& probe) { return !is_control(probe); };
  EXPECT_THAT(run(100), ElementsAre("leaf0>spine0 fails"));
}

TEST_F(CableMonitorTest, DetoursThatLoseEverythingDoNotConvictACableThatCarriesMostProbes) {
  settings.shape.spines = 4;
  GossipNetwork::Host wider{timing, settings.shape, 0, 1};
  host.map.install(wider.paths);
  Random copy = host.random;
  FabricMap same(0, host.links, copy);
  same.install(wider.paths);
  const Loops loops = same.loops_through(kUp);
  ASSERT_EQ(loops.routes[Loops::kDown].size(), 9);
  const SegmentList sound = loops.routes[Loops::kDown].back();
  int sent_up = 0;
  drops = [&](const Packet& probe) {
    if (crosses(probe, kUp)) return ++sent_up % 13 == 0;
    return is_detour(probe) && probe.segments.nodes != sound.nodes;
  };
  data_is_lost_on = kUp;
  EXPECT_THAT(run(500), ElementsAre("leaf0>spine0 fails"));
}

TEST_F(CableMonitorTest, ProbesLostAtAFullQueueDoNotMakeACableGray) {
  const auto run_with_rare_reports = [this](int reports) {
    std::vector<std::string> verdicts;
    for (int report = 0; report < reports && verdicts.empty(); ++report) {
      monitor().receive({.link = kUp, .losses = 1, .far_leaf = NodeId::leaf(1 + report % 3)}, now);
      verdicts = run(20);
    }
    return verdicts;
  };
  bool is_full = false;
  int to_lose = 0;
  delay = [&](const Packet& probe) {
    return timing.round_trip / 4 + (is_full && !is_control(probe) ? timing.full_queue : 0s);
  };
  drops = [&](const Packet& probe) {
    return !is_detour(probe) && !is_control(probe) && probe.length == 0 && to_lose-- > 0;
  };
  EXPECT_THAT(run_with_rare_reports(100), IsEmpty());
  is_full = true;
  EXPECT_THAT(run_with_rare_reports(1), IsEmpty());
  to_lose = 1;
  EXPECT_THAT(run_with_rare_reports(1), IsEmpty());
  is_full = false;
  EXPECT_THAT(run_with_rare_reports(20), IsEmpty());

  to_lose = 1;
  EXPECT_THAT(run_with_rare_reports(20), ElementsAre("leaf0>spine0 works"));  // Gray: still in use.
}

// The cable's priority queue stands full, and drops a third of the probes that cross it upwards.
class OverflowingCableTest : public CableMonitorTest {
 protected:
  OverflowingCableTest() {
    data_is_lost_on = kUp;
    EXPECT_THAT(run(5), IsEmpty());
    delay = [this](const Packet& probe) {
      const Duration queue = std::max(timing.full_queue, timing.round_trip) * 2 / 3;
      return timing.round_trip / 2 + (is_full && !is_control(probe) ? queue : 0s);
    };
    EXPECT_THAT(run(10), IsEmpty());
    drops = [this](const Packet& probe) { return crosses(probe, kUp) && random.unit() < 0.3; };
  }

  Random random{1};
  bool is_full = true;
};

TEST_F(OverflowingCableTest, FailsOnlyOnceItLosesProbesWithoutAQueue) {
  EXPECT_THAT(run(300), IsEmpty());
  is_full = false;
  EXPECT_THAT(run(300), ElementsAre("leaf0>spine0 fails"));
}

TEST_F(OverflowingCableTest, DoesNotFailWhenTheQueueHasLengthenedTheMeasuredRoundTrip) {
  const Duration queue = 10 * timing.round_trip;
  timing.set_round_trip(3 * queue, 0s);
  delay = [queue](const Packet&) { return queue; };
  EXPECT_THAT(run(300), IsEmpty());
}

TEST_F(OverflowingCableTest, FailsIfItGoesDark) {
  EXPECT_THAT(run(100), IsEmpty());
  drops = [](const Packet& probe) { return crosses(probe, kUp); };
  EXPECT_THAT(run(100), ElementsAre("leaf0>spine0 fails"));
}

// Five probes a second are what a slow fabric affords beside its data.
TEST_F(CableMonitorTest, AHealedMtuComesBackWithinAMinuteThoughProbesAreRare) {
  host.links.judge({.link = kUp, .condition = Condition::kBlackholed, .spares_small_packets = true},
                   now);
  monitor().start_probation(now);
  std::vector<LinkState> verdicts;
  for (const Instant end = now + 60s; now < end && verdicts.empty(); now += 200ms) {
    const Packet probe = monitor().next_probe(now);
    now += timing.round_trip / 2;
    monitor().probe_returned(probe, now, now);
    verdicts = monitor().advance(now);
  }
  ASSERT_EQ(verdicts.size(), 1);
  EXPECT_FALSE(verdicts[0].failed());
}

TEST_F(CableMonitorTest, ALossyLinkStaysOutThoughRareProbesHaveBeenLucky) {
  host.links.judge({.link = kUp, .condition = Condition::kLossy, .spares_small_packets = true},
                   now);
  monitor().start_probation(now);
  for (const Instant end = now + 60s; now < end; now += 200ms) {
    const Packet probe = monitor().next_probe(now);
    now += timing.round_trip / 2;
    monitor().probe_returned(probe, now, now);
    ASSERT_THAT(monitor().advance(now), IsEmpty());
  }
}

TEST_F(CableMonitorTest, AmongManyProbersALossyLinkNeedsALongerRun) {
  timing.set_census({.hosts = 2048, .hosts_on_leaf = 32, .uplinks = 32});
  host.links.judge({.link = kUp, .condition = Condition::kLossy, .spares_small_packets = true},
                   now);
  monitor().start_probation(now);
  int returned = 0;
  for (bool has_passed = false; !has_passed && returned < 10'000; now += 200ms) {
    const Packet probe = monitor().next_probe(now);
    now += timing.round_trip / 2;
    monitor().probe_returned(probe, now, now);
    returned += probe.length > 1000 && crosses(probe, kUp) && !is_detour(probe);
    has_passed = !monitor().advance(now).empty();
  }
  EXPECT_THAT(returned, testing::AllOf(testing::Ge(700), testing::Lt(1000)));
}

TEST_F(CableMonitorTest, AHealedDirectionComesBackThoughItsReverseAndMostDetoursAreDead) {
  label(kUp);
  label(kDown);
  drops = [](const Packet& probe) {
    return crosses(probe, kDown) || (is_detour(probe) && probe.segments.nodes[3].index() == 1);
  };
  monitor().start_probation(now);
  EXPECT_THAT(run(2000), ElementsAre("leaf0>spine0 works"));
}

TEST_F(CableMonitorTest, AHealedDirectionComesBackThoughItsReverseLosesAFewWithoutAVerdict) {
  label(kUp, Condition::kLossy);
  int sent_down = 0;
  drops = [&](const Packet& probe) {
    return crosses(probe, kDown) && ++sent_down % 10 == 0 && sent_down % 600 <= 30;
  };
  monitor().start_probation(now);
  EXPECT_THAT(run(2000), ElementsAre("leaf0>spine0 works"));
}

TEST_F(CableMonitorTest, ABurstThatTheProbersOwnCableMetTooConvictsNoOther) {
  int left = 24;
  drops = [&](const Packet& probe) {
    if (!crosses(probe, kUp) || left == 0) return false;
    left -= !is_detour(probe);
    monitor().note_own_loss(now);
    return true;
  };
  monitor().receive({.link = kUp, .losses = 3}, now);
  EXPECT_THAT(run(300), IsEmpty());
}

TEST_F(CableMonitorTest, AWrongMtuLeavesSmallProbesToClearTheOtherDirection) {
  drops = [](const Packet& probe) {
    return probe.length > 0 ? crosses(probe, kUp) : is_detour(probe);
  };
  data_is_lost_on = kUp;
  EXPECT_THAT(run(500), ElementsAre("leaf0>spine0 fails"));
}

TEST_F(CableMonitorTest, TheCablesOwnLoopClearsTheReverseOfALinkThatIsOnlySlow) {
  label(kUp, Condition::kTooSlow);
  drops = is_detour;
  data_is_lost_on = kDown;
  EXPECT_THAT(run(300), IsEmpty());

  drops = [](const Packet& probe) { return crosses(probe, kDown); };
  EXPECT_THAT(run(100), ElementsAre("spine0>leaf0 fails"));
}

TEST_F(CableMonitorTest, LostDataDoesNotHastenAVerdictThatNoDetourCanBearOut) {
  label(Link::up(0, 1));
  label(Link::up(0, 2));
  label(Link::down(1, 0));
  label(Link::down(2, 0));
  data_is_lost_on = kUp;
  drops = is_detour;
  run(50);
  int left = 10;  // As a queue that overflows might take.
  drops = [&](const Packet& probe) {
    return is_detour(probe) || (!is_control(probe) && probe.length == 0 && left-- > 0);
  };
  EXPECT_THAT(run(100), IsEmpty());

  drops = [](const Packet& probe) { return !is_control(probe); };
  EXPECT_THAT(run(100), testing::Contains("leaf0>spine0 fails"));
}

TEST_F(CableMonitorTest, OnACableThatDelaysProbesTheLossMustGoOnUntilTheVerdict) {
  delay = [this](const Packet& probe) { return (is_control(probe) ? 1 : 4) * timing.round_trip; };
  monitor().receive({.link = kUp, .losses = 3}, now);
  run(10);
  // These come home while the host's own cable is dark, long after the controls.
  int left = 24;
  drops = [&](const Packet& probe) {
    return crosses(probe, kUp) && left > 0 && (is_detour(probe) || left-- > 0);
  };
  EXPECT_THAT(run(300), IsEmpty());

  drops = [](const Packet& probe) { return crosses(probe, kUp); };
  data_is_lost_on = kUp;
  EXPECT_THAT(run(100), ElementsAre("leaf0>spine0 fails"));
}

TEST_F(CableMonitorTest, TheProbersOwnOutageLeavesNoCauseToProbe) {
  drops = [](const Packet&) { return true; };
  monitor().receive({.link = kUp, .losses = 3}, now);
  EXPECT_THAT(run(20), IsEmpty());
  drops = [](const Packet&) { return false; };
  EXPECT_THAT(run(10), IsEmpty());
  EXPECT_EQ(monitor().rate(now), ProbeRate::kNone);
}

TEST_F(CableMonitorTest, ALateProbeResumesTheProbationThatItEnded) {
  label(kUp);
  delay = [this](const Packet&) { return 7 * timing.round_trip; };
  monitor().start_probation(now);
  EXPECT_THAT(run(2000), ElementsAre("leaf0>spine0 works"));
}

TEST_F(CableMonitorTest, AResumedProbationKeepsTheTimeThatItHadLasted) {
  label(kUp, Condition::kLossy);
  const auto lasts =
      static_cast<int>(timing.probation(host.links.state_of(kUp)) / timing.round_trip);
  monitor().start_probation(now);
  EXPECT_THAT(run(lasts * 3 / 4), IsEmpty());
  const Instant wakes_at = now + 10 * timing.round_trip;
  delay = [&](const Packet&) { return std::max(wakes_at, now) - now + timing.round_trip / 2; };
  EXPECT_THAT(run(lasts / 4), IsEmpty());
  EXPECT_THAT(run(lasts / 4), ElementsAre("leaf0>spine0 works"));
}

// A probation in which the prober or a switch stalls far more often than one lasts.
class StallingProbationTest : public CableMonitorTest,
                              public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  std::vector<std::string> run_with_stalls() {
    const auto [by_size, prober_stalls] = GetParam();
    host.links.judge({.link = kUp, .condition = Condition::kLossy, .spares_small_packets = by_size},
                     now);
    Instant wakes_at = now;
    delay = [&](const Packet&) { return std::max(wakes_at, now) - now + timing.round_trip / 2; };
    std::vector<std::string> verdicts;
    for (int stall = 1; stall <= 100 && verdicts.empty(); ++stall) {
      monitor().start_probation(now);
      verdicts = run(40);
      if (!verdicts.empty()) break;
      // Each outlasts the patience that those before it have taught.
      const int round_trips = 4 << std::min(stall, 12);
      if (prober_stalls) {
        monitor().restart(now);
      } else {
        wakes_at = now + round_trips * timing.round_trip;
        verdicts = run(1);
        now = wakes_at - timing.round_trip;
        if (verdicts.empty()) verdicts = run(2);
      }
      ++stalls;
    }
    return verdicts;
  }

  int stalls = 0;
};

TEST_P(StallingProbationTest, ReadmitsAHealedLink) {
  EXPECT_THAT(run_with_stalls(), ElementsAre("leaf0>spine0 works"));
  EXPECT_LE(stalls, 32);  // Without stalls, a probation takes 30 such runs.
}

TEST_P(StallingProbationTest, KeepsALossyLinkOut) {
  Random random(1);
  drops = [&](const Packet& probe) {
    return crosses(probe, kUp) && (probe.length > 0 || !std::get<0>(GetParam())) &&
           random.unit() < 0.02;
  };
  EXPECT_THAT(run_with_stalls(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, StallingProbationTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_F(CableMonitorTest, DetoursThatLoseElsewhereDoNotTakeAProbationsProbes) {
  label(kUp);
  int detours = 0;
  drops = [&](const Packet& probe) { return is_detour(probe) && ++detours % 3 == 0; };
  monitor().start_probation(now);
  monitor().receive({.link = kDown, .losses = 1}, now);
  EXPECT_THAT(run(2000), ElementsAre("leaf0>spine0 works"));
  EXPECT_LT(detours, 200);
}

}  // namespace
}  // namespace weft::cable_monitor_test
