#include "core/health/rate_meter.h"

#include <gtest/gtest.h>

#include <array>

namespace weft::rate_meter_test {
namespace {

const Settings kSettings{.link_rate = Rate::from_bits_per_second(400e9)};

// What a route does to a train.
struct Route {
  int slowdown = 1;
  int copies = 1;  // Of each probe. None if they are lost.
  int burst = 0;   // So many probes of a train pass at the full rate, as through a token bucket.
  int stalls = 0;  // So many trains in a row are held up after it, and arrive all together.
};

// Runs a test whose loops have these routes, and returns the share of the link's rate that it
// finds.
std::optional<double> measure(const std::array<std::vector<Route>, Loops::kKinds>& routes,
                              Loops::Kind direction, double known_share = 1) {
  Loops loops;
  for (size_t kind = 0; kind < routes.size(); ++kind) {
    for (size_t index = 0; index < routes[kind].size(); ++index) {
      loops.routes[kind].push_back({{NodeId::leaf(kind), NodeId::spine(index), NodeId::host(0)}});
    }
  }
  const Timing timing(kSettings);
  Instant now;
  RateMeter test(loops, timing, kSettings.slot_bytes(), known_share, 1, now);
  std::array<int, Loops::kKinds> trains{};
  while (!test.is_over()) {
    now = test.deadline();
    test.expire(now);
    if (!test.has_probe(now)) continue;
    int sent = 0;
    do {
      const Packet probe = test.next_probe(NodeId::host(0), now);
      const Route& route = routes[probe.segments.nodes[0].index()][probe.segments.nodes[1].index()];
      int& trains_so_far = trains[probe.segments.nodes[0].index()];
      trains_so_far += sent == 0;
      const bool is_held_up = trains_so_far <= route.stalls;
      if (is_held_up && sent == 0) now += timing.probe_train * route.slowdown * timing.packet;
      const int slowdown = sent++ < route.burst || is_held_up ? 1 : route.slowdown;
      for (int copy = 0; copy < route.copies; ++copy) {
        now += slowdown * timing.packet;
        test.probe_returned(probe.offset, now, now);
      }
    } while (test.is_mid_train());
  }
  return test.share(direction);
}

TEST(RateMeter, ALinkThatRepeatsPacketsIsNotSlow) {
  const Route repeats{.copies = 2};
  EXPECT_EQ(measure({{{repeats}, {repeats}, {repeats}, {Route{}}}}, Loops::kUp), 1);
}

TEST(RateMeter, FindsTheRateOfATokenBucketThatLetsMostOfATrainThroughAtOnce) {
  const Route shaped{.slowdown = 25, .burst = Timing(kSettings).probe_train - 1};
  for (const Loops::Kind direction : Loops::kDirections) {
    const auto share = measure({{{shaped}, {shaped}, {shaped}, {Route{}}}}, direction);
    EXPECT_NEAR(share.value_or(1), 0.04, 0.001);
  }
}

TEST(RateMeter, TrainsThatStallsHaveBunchedUpDoNotClearALinkThatCrawls) {
  const Route stalling{.slowdown = 20, .stalls = 4};
  const std::array<std::vector<Route>, Loops::kKinds> routes = {
      {{stalling}, {stalling}, {stalling}, {Route{}}}};
  EXPECT_EQ(measure(routes, Loops::kUp, 0.05), std::nullopt);
  // The same where the rate has fallen further, so that the detours are asked too.
  EXPECT_NEAR(measure(routes, Loops::kUp, 0.1).value_or(1), 0.05, 0.001);
}

TEST(RateMeter, ALinkThatHasGotItsRateBackIsClearedHoweverLongTheRoundTrip) {
  for (const Route sound : {Route{}, Route{.stalls = 100}}) {
    EXPECT_EQ(measure({{{sound}, {sound}, {sound}, {Route{}}}}, Loops::kUp, 0.5), 1);
  }
}

TEST(RateMeter, OnlyAChangeOfRateIsNews) {
  const Route slow{.slowdown = 4};
  const std::array<std::vector<Route>, Loops::kKinds> routes = {
      {{slow}, {slow}, {slow}, {Route{}}}};
  EXPECT_EQ(measure(routes, Loops::kUp, 0.25), std::nullopt);
  EXPECT_NEAR(measure(routes, Loops::kUp, 0.5).value_or(0), 0.25, 0.001);
}

TEST(RateMeter, OnlyTheSlowDirectionIsBlamedThoughMostDetoursOfTheOtherLoseTheirTrains) {
  const Route slow{.slowdown = 10};
  const Route dead{.copies = 0};
  const std::array<std::vector<Route>, Loops::kKinds> routes = {
      {{slow}, {dead, dead, dead, dead, Route{}}, {slow}, {Route{}}}};
  EXPECT_NEAR(measure(routes, Loops::kUp).value_or(0), 0.1, 0.001);
  EXPECT_EQ(measure(routes, Loops::kDown), 1);
}

TEST(RateMeter, OnlyTheSlowDirectionIsBlamedThoughMostDetoursOfTheOtherAreSlowElsewhere) {
  const Route slow{.slowdown = 10};
  EXPECT_EQ(measure({{{slow}, {slow, slow, slow, slow, Route{}}, {slow}, {Route{}}}}, Loops::kDown),
            1);
}

TEST(RateMeter, ADirectionThatCannotBeMeasuredIsBlamedOnlyIfTheOtherIsQuick) {
  const Route slow{.slowdown = 10};
  const Route dead{.copies = 0};
  EXPECT_EQ(measure({{{slow}, {dead}, {slow}, {Route{}}}}, Loops::kDown), std::nullopt);
  EXPECT_NEAR(measure({{{Route{}}, {dead}, {slow}, {Route{}}}}, Loops::kDown).value_or(0), 0.1,
              0.001);
}

}  // namespace
}  // namespace weft::rate_meter_test
