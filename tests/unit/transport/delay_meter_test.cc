#include "core/transport/delay_meter.h"

#include <gtest/gtest.h>

#include "core/base/random.h"
#include "core/transport/round_trip_meter.h"
#include "example_fabric.h"

namespace weft::delay_meter_test {
namespace {

// A receiver whose clock is far off and drifts, and which is 3 to 4 us late with every packet.
class Delays : public testing::Test {
 protected:
  Timestamp one_way(Duration queued) {
    const Duration taken = 7us + queued + 3us + scaled(1us, random_.unit());
    const Instant arrival = now_ + taken + offset_ + scaled(now_.time_since_epoch(), 100e-6);
    return Timestamp::of(arrival).minus(Timestamp::of(now_));
  }

  void send_references(int count, Duration apart = 3us, Duration held_up = 0s) {
    for (int sent = 0; sent < count; ++sent, now_ += apart)
      meter_.add_reference(one_way(held_up), 0s);
  }

  double error_in_microseconds(Duration queued) {
    return ratio(std::chrono::abs(meter_.queueing_delay(one_way(queued), 0s) - queued), 1us);
  }

  Timing timing_{example_fabric()};
  DelayMeter meter_{timing_};
  Random random_{1};
  Instant now_;
  Duration offset_ = 1000s;
};

TEST_F(Delays, LeaveOutTheOffsetTheCablesAndTheReceiversLateness) {
  send_references(20);
  EXPECT_LT(error_in_microseconds(0us), 1);
  EXPECT_LT(error_in_microseconds(12us), 1);
}

TEST_F(Delays, FollowTheDriftOfTheClocks) {
  send_references(100'000, 100us);
  EXPECT_LT(error_in_microseconds(5us), 1);
}

// A mean of such references would hide the queue at once, and a plain moving minimum in the end.
TEST_F(Delays, ShowAStandingQueueInWhichTheReferencesWaitToo) {
  for (int sent = 0; sent < 20'000; ++sent, now_ += 100us) {
    const Duration queued = sent < 20 ? 0us : 12us;
    const Duration round_trip = 20us + queued + scaled(1us, random_.unit());
    EXPECT_LT(meter_.add_queued_reference(one_way(queued), round_trip, now_), 21us);
  }
  EXPECT_LT(error_in_microseconds(12us), 1.5);
  offset_ += 3s;
  meter_.add_queued_reference(one_way(0us), 20us, now_);
  EXPECT_LT(error_in_microseconds(5us), 1.5);
}

TEST_F(Delays, ShowAQueueThatFilledBetweenTheOpenAndTheFirstReference) {
  meter_.add_open(20us);
  meter_.add_queued_reference(one_way(timing_.full_queue), 20us + timing_.full_queue, now_);
  EXPECT_LT(error_in_microseconds(timing_.full_queue), 1.5);
}

TEST_F(Delays, TakeALongerRouteForAQueueOnlyForAWhile) {
  meter_.add_queued_reference(one_way(0us), 20us, now_);
  for (int sent = 0; sent < 1100; ++sent, now_ += 10ms) {
    meter_.add_queued_reference(one_way(30us), 50us, now_);
  }
  EXPECT_LT(meter_.queueing_delay(one_way(30us), 0s), 1500ns);
}

TEST_F(Delays, AreNotHiddenByOneStall) {
  send_references(20);
  send_references(1, 3us, 50ms);
  EXPECT_LT(error_in_microseconds(5us), 1.5);
}

TEST_F(Delays, RecoverFromAStepOfTheClockInEitherDirection) {
  for (const Duration step : {0s, 1s, -3s}) {
    offset_ += step;
    send_references(20);
    EXPECT_LT(error_in_microseconds(5us), 1);
  }
}

TEST_F(Delays, AreNotSpoiltByAReferenceThatWaitedOutAPauseOfAnyLength) {
  for (Duration pause = 1s; pause < 200s; pause += 1s) {
    for (const size_t references : {1, 2}) {
      send_references(20);
      const std::array<Receipt, 2> receipts{
          Receipt{.of = Receipt::Of::kReference, .one_way_delay = one_way(pause)},
          Receipt{.of = Receipt::Of::kReference, .one_way_delay = one_way(0s)}};
      const Ack ack{.echo = Timestamp::of(references == 1 ? now_ - pause : now_),
                    .receipts = std::span(receipts).first(references)};
      for (const Receipt& receipt : ack.receipts) {
        const bool is_wrapped = is_of_wrapped_reference(receipt, ack, now_ + 20us);
        EXPECT_FALSE(is_wrapped && &receipt != receipts.data());
        if (!is_wrapped) meter_.add_reference(receipt.one_way_delay, 0s);
      }
      ASSERT_LT(error_in_microseconds(5us), 10) << pause / 1s;
    }
  }
}

TEST(RoundTrip, IsMeasuredWhateverWasConfigured) {
  for (const Duration real : {Duration(4us), Duration(300us)}) {
    Timing timing(example_fabric());
    RoundTripMeter meter(timing);
    for (int sample = 0; sample < 200; ++sample) meter.add(real, /*crosses_spines=*/true);
    meter.add(2us, /*crosses_spines=*/false);
    meter.add(1s, /*crosses_spines=*/true);
    EXPECT_NEAR(ratio(timing.round_trip, real), 1, 0.15);
  }
}

}  // namespace
}  // namespace weft::delay_meter_test
