#include "lab/testbed/nodes/lateness_meter.h"

#include <gtest/gtest.h>

namespace weft::lateness_meter_test {
namespace {

// A switch that sleeps as long as it may, and at each wake finds a packet that came as it fell
// asleep, from a neighbour that was `late`.
class Sleeper {
 public:
  explicit Sleeper(Duration tick) : tick_(tick) {}

  Duration tick_after(int wakes, Duration late) {
    for (int wake = 0; wake < wakes; ++wake) {
      meter_.note_arrival(now_ - late);
      now_ += meter_.suitable_tick(tick_);
      meter_.end_wake(now_);
    }
    return meter_.suitable_tick(tick_);
  }

 private:
  Duration tick_;
  Instant now_{1s};
  LatenessMeter meter_;
};

TEST(LatenessMeter, ASwitchIsPromptWhileNewsCanStillBeOnTime) {
  EXPECT_EQ(Sleeper(400us).tick_after(1000, 5ms), 400us);
  EXPECT_EQ(Sleeper(400us).tick_after(3, 25ms), 400us);  // One stall is no shortage.
}

TEST(LatenessMeter, ItSleepsLongerOnlyWhileItsNeighboursAreLate) {
  Sleeper sleeper(1500us);
  EXPECT_EQ(sleeper.tick_after(100, 20ms), 6ms);
  EXPECT_EQ(sleeper.tick_after(20, 0ms), 1500us);
}

TEST(LatenessMeter, ItsSleepIsBounded) {
  EXPECT_EQ(Sleeper(0us).tick_after(100, 1s), 0us);
  EXPECT_EQ(Sleeper(400us).tick_after(100, 1s), 1600us);
  EXPECT_EQ(Sleeper(18ms).tick_after(100, 1s), 18ms);
}

}  // namespace
}  // namespace weft::lateness_meter_test
