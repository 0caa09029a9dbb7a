#include "core/transport/window.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "example_fabric.h"

namespace weft::window_test {
namespace {

const Settings kSettings = example_fabric();
const Timing kTiming(kSettings);
const WindowLaw kLaw(kSettings, kTiming);

struct Shares {
  double least;
  double most;
  Duration queue;
};

// Senders join one link one after another. Gives their parts of a fair share once all are there.
Shares share_one_link(int senders, bool know_their_number = false) {
  constexpr int kTicks = 120'000;
  std::vector<Window> windows(senders, Window(kLaw, 1, senders));
  Random random(1);
  for (Window& window : windows) window.start_among(know_their_number ? senders : 1, random, {});
  for (Window& window : windows) window.set_floor(senders);
  std::vector<int> delivered(senders);
  std::multimap<Instant, std::pair<int, Duration>> returning;
  Instant now;
  Instant free_at;
  for (int tick = 0; tick < kTicks; ++tick, now += kTiming.packet) {
    for (; !returning.empty() && returning.begin()->first <= now;
         returning.erase(returning.begin())) {
      const auto [sender, delay] = returning.begin()->second;
      windows[sender].add_in_flight(-1);
      windows[sender].learn(delay, delay);
      delivered[sender] += tick >= kTicks / 2 ? 1 : 0;
    }
    for (int sender = 0; sender < senders && sender * kTicks / 8 <= tick * senders; ++sender) {
      if (windows[sender].opens_at() > now) continue;
      windows[sender].packet_sent(random, now);
      const Instant start = std::max(free_at, now);
      free_at = start + kTiming.packet;
      returning.insert({start + kTiming.round_trip, {sender, start - now}});
    }
  }
  const double fair = kTicks / 2.0 / senders;
  return {std::ranges::min(delivered) / fair, std::ranges::max(delivered) / fair, free_at - now};
}

TEST(Window, SharesALinkFairlyAndKeepsItFullWithRoomLeftInItsBuffer) {
  for (int senders : {1, 2, 3, 8}) {
    const Shares shares = share_one_link(senders);
    EXPECT_GT(shares.least, 0.93) << senders;
    EXPECT_LT(shares.most, 1.07) << senders;
    EXPECT_LT(shares.queue, kTiming.full_queue * 3 / 4) << senders;
  }
}

TEST(Window, StarvesNobodyAmongMoreSendersThanARoundTripHasPackets) {
  EXPECT_GT(share_one_link(400, /*know_their_number=*/true).least, 0.2);
}

int room_in(Window window) {
  int packets = 0;
  for (; window.opens_at() != kNever; ++packets) window.add_in_flight(1);
  return packets;
}

TEST(Window, FollowsTheReceiversCountAtOnce) {
  Window window(kLaw, 1, 32);
  const int alone = room_in(window);
  window.follow_contenders(8);
  EXPECT_LT(8 * room_in(window), alone);
  window.follow_contenders(1);
  EXPECT_EQ(room_in(window), alone);
}

TEST(Window, KeepsToItsBoundInPacketsWhenTheRoundTripGrows) {
  Settings settings = kSettings;
  settings.tuning.most_packets = 100;
  Timing timing(settings);
  timing.set_round_trip(10 * timing.round_trip, 0s);
  const WindowLaw law(settings, timing);
  Window window(law, 1, 1);
  for (int receipt = 0; receipt < 1000; ++receipt) window.learn(0s, 0s);
  window.add_in_flight(99);
  EXPECT_NE(window.opens_at(), kNever);
  window.add_in_flight(1);
  EXPECT_EQ(window.opens_at(), kNever);
}

TEST(Window, LowersItsFloorWhenTheRoundTripShrinks) {
  Timing stalled(kSettings);
  stalled.set_round_trip(100 * stalled.round_trip, 0s);
  WindowLaw law(kSettings, stalled);
  Window born_in_a_stall(law, 1, 2);
  law = kLaw;
  Window usual(law, 1, 2);
  for (int drop = 0; drop < 10'000; ++drop) {
    born_in_a_stall.shrink_for_drop();
    usual.shrink_for_drop();
  }
  EXPECT_EQ(room_in(born_in_a_stall), room_in(usual));
}

}  // namespace
}  // namespace weft::window_test
