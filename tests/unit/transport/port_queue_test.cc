#include "core/transport/port_queue.h"

#include <gtest/gtest.h>

#include <climits>

namespace weft::port_queue_test {
namespace {

TEST(PortQueue, KeepsTheWaitShortOnAPortThatTakesHalfOfWhatComes) {
  const Timing timing(Settings{.link_rate = Rate::from_bits_per_second(25e9)});
  PortQueue queue;
  for (int step = 0; step < 200; ++step) {
    Packet packet;
    packet.offset = step;
    const Instant now = Instant() + step * timing.configured_round_trip();
    queue.push(packet, timing, now);
    queue.push(packet, timing, now);
    ASSERT_LT(step - queue.pop_in_turn(INT_MAX)->offset, 20);
  }
}

TEST(PortQueue, ReportsEveryPacketThatItSheds) {
  const Timing timing(Settings{.link_rate = Rate::from_bits_per_second(25e9)});
  PortQueue queue;
  int shed = 0;
  for (int count = 0; count < 5000; ++count) shed += queue.push({}, timing, {}) ? 1 : 0;
  int kept = 0;
  while (queue.pop_in_turn(INT_MAX)) ++kept;
  EXPECT_GT(shed, 0);
  EXPECT_EQ(shed + kept, 5000);
}

}  // namespace
}  // namespace weft::port_queue_test
