#include "core/transport/slowness_meter.h"

#include <gtest/gtest.h>

#include "example_fabric.h"

namespace weft::slowness_meter_test {
namespace {

class Slowness : public testing::Test {
 protected:
  // Packets arrive so many times further apart than configured, behind a queue of so many buffers.
  double after(Duration time, int spacing, double buffers) {
    constexpr int kPackets = 64;
    for (const Instant end = now_ + time; now_ < end; now_ += kPackets * spacing * timing_.packet) {
      const Duration queue = scaled(timing_.full_queue, buffers);
      const auto change = meter_.packets_delivered(kPackets, queue, timing_.round_trip, now_);
      slowness_ = change.value_or(slowness_);
    }
    return slowness_;
  }

  Timing timing_{example_fabric()};
  SlownessMeter meter_{timing_};
  Instant now_;
  double slowness_ = 1;
};

TEST_F(Slowness, FollowsALongQueueAsFarAsTheRateAgrees) {
  EXPECT_NEAR(after(100ms, 80, 20), 20, 2);
  EXPECT_NEAR(after(100ms, 80, 80), 40, 4);
}

TEST_F(Slowness, IsNotACrowdedReceiver) {
  EXPECT_EQ(after(100ms, 64, 1), 1);
}

TEST_F(Slowness, IsNotAStall) {
  after(10ms, 1, 0.2);
  EXPECT_EQ(after(100ms, 1000, 5000), 1);
}

TEST_F(Slowness, EndsWithItsEvidence) {
  EXPECT_GT(after(1s, 80, 80), 30);
  EXPECT_EQ(after(11s, 80, 0.5), 1);
}

}  // namespace
}  // namespace weft::slowness_meter_test
