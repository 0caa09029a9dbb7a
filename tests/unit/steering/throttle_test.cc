#include "core/steering/throttle.h"

#include <gtest/gtest.h>

namespace weft {
namespace {

// Four hosts on a leaf with four spines, as processes.
class Throttles : public testing::Test {
 protected:
  // Sends as fast as it may, and returns the share of its link that it used.
  double send_for(int round_trips, Duration queueing_delay) {
    const Instant start = now_;
    int packets = 0;
    for (; now_ < start + round_trips * timing_.round_trip; ++packets) {
      throttle_.packet_sent(now_);
      throttle_.learn({0, queueing_delay, queueing_delay}, now_);
      now_ = std::max(now_ + timing_.packet, throttle_.opens_at());
    }
    return ratio(packets * timing_.packet, now_ - start);
  }

  Settings settings_{
      .shape = {2, 4, 4}, .link_rate = Rate::from_bits_per_second(600e6), .hop_delay = 400us};
  Timing timing_{settings_};
  Throttle throttle_{settings_, timing_};
  Duration full_queue_ = timing_.queue_unit / 3;
  Duration idle_ = scaled(timing_.queue_unit, -0.8 * settings_.tuning.idle_weight);
  Instant now_{1s};
};

TEST_F(Throttles, DoNothingWhileThereAreEnoughPaths) {
  throttle_.set_usable_paths(4);
  EXPECT_EQ(send_for(10, full_queue_), 1);
}

TEST_F(Throttles, DropAtOnceToAFairShareAndJustBelowItWhileAQueueStands) {
  throttle_.set_usable_paths(2);
  EXPECT_NEAR(send_for(1, idle_), 0.5, 0.02);
  EXPECT_NEAR(send_for(100, full_queue_), 0.45, 0.01);
}

TEST_F(Throttles, StayThereOnLinksThatAreExactlyFull) {
  throttle_.set_usable_paths(2);
  EXPECT_NEAR(send_for(100, 0s), 0.5, 0.01);
}

TEST_F(Throttles, LetALoneSenderClimbBackUntilItPauses) {
  throttle_.set_usable_paths(2);
  send_for(7, idle_);
  EXPECT_GT(send_for(2, idle_), 0.99);
  now_ += 1s;
  EXPECT_NEAR(send_for(2, idle_), 0.5, 0.02);
}

}  // namespace
}  // namespace weft
