#include "lab/testbed/nodes/core_wait_meter.h"

#include <gtest/gtest.h>

namespace weft::core_wait_meter_test {
namespace {

Duration tick_after(int wakes, Duration wait, Duration tick, CoreWaitMeter&& meter = {}) {
  for (int wake = 0; wake < wakes; ++wake) meter.note_wait(wait);
  return meter.suitable_tick(tick);
}

TEST(CoreWaitMeter, ASwitchIsPromptWhileNewsCanStillBeOnTime) {
  EXPECT_EQ(tick_after(1000, 5ms, 400us), 400us);
  EXPECT_EQ(tick_after(3, 10s, 400us), 400us);  // One stall is no shortage.
}

TEST(CoreWaitMeter, ItSleepsLongerOnlyWhileHostsWait) {
  CoreWaitMeter meter;
  for (int wake = 0; wake < 1000; ++wake) meter.note_wait(25ms);
  EXPECT_EQ(meter.suitable_tick(2ms), 16ms);
  EXPECT_EQ(tick_after(100, 0ms, 2ms, std::move(meter)), 2ms);
}

TEST(CoreWaitMeter, ItsSleepIsBounded) {
  EXPECT_EQ(tick_after(1000, 1s, 0us), 0us);
  EXPECT_EQ(tick_after(1000, 1s, 400us), 3200us);
  EXPECT_EQ(tick_after(1000, 1s, 8ms), 16ms);
  EXPECT_EQ(tick_after(1000, 1s, 18ms), 18ms);
}

}  // namespace
}  // namespace weft::core_wait_meter_test
