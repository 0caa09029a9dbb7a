#include "core/transport/pacer.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "example_fabric.h"

namespace weft {
namespace {

// A host that always has data, on a fabric that delivers no more than a part of its link's rate.
class PacerTest : public testing::Test {
 protected:
  // Returns the rate at which the host sent.
  double send(int round_trips, double fair_share, double capacity) {
    const Instant began = now_;
    int packets = 0;
    for (; now_ < began + round_trips * timing_.feedback; ++packets) {
      pacer_.packet_sent(1, fair_share, now_);
      arrival_ = std::max(now_, arrival_ + scaled(timing_.packet, 1 / capacity));
      pacer_.packets_delivered(1, arrival_);
      now_ = std::max(now_ + timing_.packet, pacer_.opens_at());
    }
    return ratio(packets * timing_.packet, now_ - began);
  }

  void pause() { now_ += 2 * timing_.feedback; }

 private:
  Settings settings_ = example_fabric();
  Timing timing_{settings_};
  Pacer pacer_{settings_, timing_};
  Instant now_{1s};
  Instant arrival_;
};

TEST_F(PacerTest, DoesNothingWhileNoPathIsMissing) {
  EXPECT_DOUBLE_EQ(send(10, 1, 0.5), 1);
}

TEST_F(PacerTest, StaysJustAboveWhatTheFabricDelivers) {
  EXPECT_NEAR(send(100, 0.5, 0.5), 0.51, 0.005);
}

TEST_F(PacerTest, ALoneSenderClimbsToItsFullRateAndStartsFromItsShareAfterAPause) {
  send(60, 0.5, 1);
  EXPECT_NEAR(send(2, 0.5, 1), 1, 0.01);
  pause();
  EXPECT_NEAR(send(2, 0.5, 1), 0.5, 0.01);
}

}  // namespace
}  // namespace weft
