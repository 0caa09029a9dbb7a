#include "lab/testbed/clocks.h"

#include <gtest/gtest.h>

namespace weft::testbed::clocks_test {
namespace {

TEST(ScenarioClock, StandsStillBetweenAStopAndTheNextStart) {
  ScenarioClock clock;
  clock.run_from(Instant(100s));
  clock.stop_at(2s);
  EXPECT_FALSE(clock.is_running());
  clock.run_from(Instant(110s));
  EXPECT_EQ(clock.reading_at(Instant(99s)), -1s);
  EXPECT_EQ(clock.reading_at(Instant(101s)), 1s);
  EXPECT_EQ(clock.reading_at(Instant(109s)), 2s);
  EXPECT_EQ(clock.reading_at(Instant(111s)), 3s);
  EXPECT_EQ(clock.time_of(5s), Instant(113s));
}

TEST(RemoteClock, TrustsTheQuickestRoundTripAndFollowsDrift) {
  RemoteClock clock;
  clock.add_sample(Instant(0ms), Instant(1090ms), Instant(100ms));
  clock.add_sample(Instant(199ms), Instant(1200ms), Instant(201ms));
  clock.add_sample(Instant(300ms), Instant(1301ms), Instant(350ms));
  EXPECT_EQ(clock.offset(), 1s);
  EXPECT_EQ(clock.largest_error(), 1ms);

  clock.begin_measurement();
  clock.add_sample(Instant(10198ms), Instant(11210ms), Instant(10202ms));
  EXPECT_EQ(clock.to_theirs(Instant(20s)), Instant(21010ms));
  EXPECT_EQ(clock.to_ours(Instant(6205ms)), Instant(5200ms));
  EXPECT_EQ(clock.largest_error(), 2ms);
}

}  // namespace
}  // namespace weft::testbed::clocks_test
