#include "core/transport/round_trip_meter.h"

#include <gtest/gtest.h>

namespace weft::round_trip_meter_test {
namespace {

TEST(RoundTripMeter, ComesBackDownWithinOneLeaf) {
  const Settings settings{.shape = {2, 2, 2}, .link_rate = Rate::from_bits_per_second(1e9)};
  Timing timing(settings);
  const Duration guess = timing.round_trip;
  RoundTripMeter meter(timing);
  for (int pause = 0; pause < 100; ++pause) meter.add(2s, /*crosses_spines=*/false);
  ASSERT_GT(timing.round_trip, 100 * guess);

  for (int sample = 0; sample < 1000; ++sample) meter.add(guess / 2, /*crosses_spines=*/false);
  EXPECT_LT(timing.round_trip, 2 * guess);
  EXPECT_GE(timing.round_trip, guess) << "it must still serve hosts on other leaves";
}

}  // namespace
}  // namespace weft::round_trip_meter_test
