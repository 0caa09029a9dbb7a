#include "core/transport/pacer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <utility>

#include "example_fabric.h"

namespace weft::pacer_test {
namespace {

// A host that always has data, on a fabric that delivers no more than a part of its link's rate.
class PacerTest : public testing::Test {
 protected:
  // Returns the rate at which the host sent.
  double send(int round_trips, double fair_share, double capacity) {
    const Instant began = now_;
    int packets = 0;
    for (; now_ < began + round_trips * timing_.feedback; ++packets) {
      pacer_.packet_sent(1, {fair_share, evenness_, last_hop_}, now_);
      arrival_ = std::max(now_, arrival_ + scaled(timing_.packet, 1 / capacity));
      if (++unacknowledged_ == 8) {
        pacer_.packets_delivered(std::exchange(unacknowledged_, 0), queue_, arrival_);
      }
      now_ = std::max(now_ + timing_.packet, pacer_.opens_at());
    }
    return ratio(packets * timing_.packet, now_ - began);
  }

  void pause() { now_ += 2 * timing_.feedback; }
  void find_queue(double harmless_queues) {
    queue_ = scaled(timing_.harmless_queue, harmless_queues);
  }
  void use_paths_unevenly(double evenness) { evenness_ = evenness; }
  void spare_last_hop() { last_hop_ = timing_.last_hop_share; }

 private:
  // Its round trip is about as long as the longest overload that is promised.
  static Settings slow_fabric() {
    Settings settings = example_fabric();
    settings.shape = {3, 4, 3};
    settings.link_rate = Rate::from_bits_per_second(600'000'000);
    return settings;
  }

  Settings settings_ = slow_fabric();
  Timing timing_{settings_};
  Pacer pacer_{settings_, timing_};
  Instant now_{1s};
  Instant arrival_;
  Duration queue_{};
  double evenness_ = 1;
  double last_hop_ = 1;
  int unacknowledged_ = 0;
};

TEST_F(PacerTest, DoesNothingWhileNoPathIsMissing) {
  EXPECT_DOUBLE_EQ(send(10, 1, 0.5), 1);
}

TEST_F(PacerTest, LeavesRoomForTheReceiversProbesAndNoMore) {
  spare_last_hop();
  EXPECT_NEAR(send(100, 1, 1), 0.9, 0.001);
  pause();
  EXPECT_NEAR(send(100, 0.5, 0.5), 0.51, 0.005);
}

TEST(LastHopTest, IsSparedOnlyWhereThatKeepsAPromise) {
  const auto share_at = [](int64_t bits_per_second, Duration hop_delay = 1us) {
    Settings settings = example_fabric();
    settings.hop_delay = hop_delay;
    settings.link_rate = Rate::from_bits_per_second(bits_per_second);
    return Timing(settings).last_hop_share;
  };
  EXPECT_EQ(share_at(250'000'000), 1);
  EXPECT_LT(share_at(1'000'000'000), 1);
  EXPECT_EQ(share_at(10'000'000'000), 1);
  EXPECT_EQ(share_at(10'000'000'000, 80us), 1);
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

TEST_F(PacerTest, ComesBackDownWhenItsNeighboursReturn) {
  send(100, 0.5, 1);
  send(200, 0.5, 0.5);
  EXPECT_NEAR(send(20, 0.5, 0.5), 0.51, 0.01);
}

TEST_F(PacerTest, SendsUnderItsShareWhileAQueueStandsAndForAWhileAfter) {
  find_queue(1);
  EXPECT_NEAR(send(20, 1, 1), 1, 0.001);
  find_queue(2);
  send(10, 1, 1);
  EXPECT_NEAR(send(20, 1, 1), 0.96, 0.005);
  find_queue(0);
  EXPECT_LT(send(20, 1, 1), 0.98);
  send(100, 1, 1);
  EXPECT_NEAR(send(20, 1, 1), 1, 0.001);
}

TEST_F(PacerTest, DoesNotHandOnePathsLoadToTheOthersAtOnce) {
  const double before = send(20, 2.0 / 3, 2.0 / 3);
  use_paths_unevenly(0.75);  // One of two paths gets half as much as the other.
  EXPECT_LT(send(2, 2.0 / 3, 2.0 / 3) / 0.75, 1.08 * before);
}

}  // namespace
}  // namespace weft::pacer_test
