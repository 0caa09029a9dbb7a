#include "core/transport/shared_windows.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

#include "example_fabric.h"

namespace weft::shared_windows_test {
namespace {

constexpr int kLanes = 4;
const Settings kSettings = example_fabric();
const Timing kTiming(kSettings);
const WindowLaw kLaw(kSettings, kTiming);

Window window_in(SharedWindows& shared, int key) {
  Window window(kLaw, 1, 2);
  window.share(shared.find_or_add(key, window.state()), kLanes);
  return window;
}

// With no acknowledgements.
int send_until_closed(Window& window, Instant now) {
  Random random(1);
  int sent = 0;
  for (; window.opens_at() <= now; ++sent) window.packet_sent(random, now);
  return sent;
}

TEST(SharedWindows, LetOneLaneUseWhatTheOthersLeave) {
  SharedWindows shared;
  Window first = window_in(shared, 7);
  Window second = window_in(shared, 7);
  const int size = first.packets();
  second.add_in_flight(10);
  EXPECT_EQ(send_until_closed(first, Instant()), size - 10);
  EXPECT_EQ(window_in(shared, 8).room(), size);
}

TEST(SharedWindows, KeepALittleForALaneThatFindsThemFull) {
  SharedWindows shared;
  Window first = window_in(shared, 7);
  Window second = window_in(shared, 7);
  const int size = send_until_closed(first, Instant());
  const int sent = send_until_closed(second, Instant());
  EXPECT_GT(sent, 0);
  EXPECT_LT(sent, size / kLanes);
}

// No acknowledgement would come to wake it.
TEST(SharedWindows, GiveATimeToALaneWithNothingInFlight) {
  SharedWindows shared;
  Window first = window_in(shared, 7);
  Window second = window_in(shared, 7);
  Random random(1);
  const Instant now = Instant() + 1s;
  first.start_among(1000, random, now);
  first.packet_sent(random, now);
  second.start_among(1000, random, now);
  EXPECT_EQ(first.opens_at(), kNever);
  EXPECT_GT(second.opens_at(), now);
  EXPECT_LT(second.opens_at(), now + 1s);
  EXPECT_EQ(second.opens_at(1us), now + 1us);
}

TEST(SharedWindows, LoseNoPacketAndNoWindowAmongThreads) {
  constexpr int kKeys = 5000;
  SharedWindows shared;
  const auto run_lane = [&](int lane) {
    Random random(lane);
    for (int key = -1; key < kKeys; ++key) {
      Window window = window_in(shared, key);
      window.start_among(lane + 1, random, Instant());
      for (int packet = 0; packet < 8; ++packet) window.packet_sent(random, Instant());
      window.learn(lane * kTiming.round_trip, 0s);
      window.follow_contenders(lane + 9);
      window.add_in_flight(-7);
    }
  };
  {
    std::vector<std::jthread> lanes;
    lanes.reserve(kLanes);
    for (int lane = 0; lane < kLanes; ++lane) lanes.emplace_back(run_lane, lane);
  }
  for (int key = -1; key < kKeys; ++key) {
    ASSERT_EQ(*window_in(shared, key).state().in_flight, kLanes) << key;
  }
}

}  // namespace
}  // namespace weft::shared_windows_test
