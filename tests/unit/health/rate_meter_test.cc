#include "core/health/rate_meter.h"

#include <gtest/gtest.h>

#include <array>

namespace weft {
namespace {

const Settings kSettings{.link_rate = Rate::from_bits_per_second(400e9)};

// What a route does to a train.
struct Route {
  int slowdown = 1;
  int copies = 1;  // Of each probe. None if they are lost.
  int burst = 0;   // So many probes of a train pass at the full rate, as through a token bucket.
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
  while (!test.is_over()) {
    now = test.deadline();
    test.expire(now);
    if (!test.has_probe(now)) continue;
    int sent = 0;
    do {
      const Packet probe = test.next_probe(NodeId::host(0), now);
      const Route& route = routes[probe.segments.nodes[0].index()][probe.segments.nodes[1].index()];
      const int slowdown = sent++ < route.burst ? 1 : route.slowdown;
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

TEST(RateMeter, ADirectionThatCannotBeMeasuredIsBlamedOnlyIfTheOtherIsQuick) {
  const Route slow{.slowdown = 10};
  const Route dead{.copies = 0};
  EXPECT_EQ(measure({{{slow}, {dead}, {slow}, {Route{}}}}, Loops::kDown), std::nullopt);
  EXPECT_NEAR(measure({{{Route{}}, {dead}, {slow}, {Route{}}}}, Loops::kDown).value_or(0), 0.1,
              0.001);
}

}  // namespace
}  // namespace weft
