#include "lab/testbed/nodes/bulk_tick.h"

#include <gtest/gtest.h>

namespace weft::bulk_tick_test {
namespace {

constexpr Rate kRate = Rate::from_bits_per_second(250e6);

// A host that fills its link.
class Sending {
 public:
  explicit Sending(Duration bulk_tick) : tick_(plan_with(bulk_tick)) {}

  Duration tick_after(Duration time) {
    for (const Instant end = now_ + time; now_ < end; now_ += 10ms) {
      bytes_ += static_cast<uint64_t>(kRate.bytes_in(10ms));
      tick_.at(now_, bytes_, 1);
    }
    return tick_after_silence(0s);
  }

  Duration tick_after_silence(Duration time) { return tick_.at(now_ += time, bytes_, 1); }
  void end_call() { tick_.at(now_, bytes_, 0); }

 private:
  static ClusterPlan plan_with(Duration bulk_tick) {
    ClusterPlan plan;
    plan.settings.link_rate = kRate;
    plan.network.tick = 8ms;
    plan.network.bulk_tick = bulk_tick;
    return plan;
  }

  BulkTick tick_;
  Instant now_{10s};
  uint64_t bytes_ = 0;
};

TEST(BulkTick, GrowsWithACallUpToItsBound) {
  Sending host(24ms);
  EXPECT_EQ(host.tick_after(250ms), 8ms);
  EXPECT_NEAR(to_seconds(host.tick_after(250ms)), 0.0156, 0.0005);
  EXPECT_EQ(host.tick_after(5s), 24ms);
}

TEST(BulkTick, ShortCallsInARowKeepTheUsualTick) {
  Sending host(24ms);
  host.tick_after(5s);
  for (int call = 0; call < 100; ++call) {
    host.end_call();
    EXPECT_EQ(host.tick_after(200ms), 8ms);
  }
}

TEST(BulkTick, AHostThatHasStoppedSendingIsPromptAgain) {
  Sending host(24ms);
  host.tick_after(5s);
  EXPECT_EQ(host.tick_after_silence(500ms), 24ms);
  EXPECT_EQ(host.tick_after_silence(600ms), 8ms);
}

TEST(BulkTick, IsOffUnlessTheFabricAsksForIt) {
  EXPECT_EQ(Sending(0s).tick_after(5s), 8ms);
}

}  // namespace
}  // namespace weft::bulk_tick_test
