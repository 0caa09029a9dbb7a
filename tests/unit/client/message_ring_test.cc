#include "client_protocol/message_ring.h"

#include <gtest/gtest.h>

#include <cstring>
#include <memory>
#include <string>

namespace weft::clients::message_ring_test {
namespace {

TEST(MessageRing, KeepsOrderUntilItIsFullAndHasAllItsRoomOnceEmpty) {
  const auto ring = std::make_unique<MessageRing>();
  std::string buffer(100'000, '\0');
  const auto message = [&](size_t number) { return std::string(buffer.size(), 'a' + number % 26); };
  for (int round = 0; round < 2; ++round) {
    size_t pushed = 0;
    while (ring->push(message(pushed))) ++pushed;
    EXPECT_EQ(pushed, MessageRing::kBytes / buffer.size());
    for (size_t number = 0; number < pushed; ++number)
      ASSERT_EQ(ring->pop(buffer), message(number));
    EXPECT_FALSE(ring->pop(buffer));
  }
}

TEST(MessageRing, TheDaemonIsWokenOnceForEachTimeThatItStopsWatching) {
  const auto ring = std::make_unique<MessageRing>();
  EXPECT_TRUE(ring->take_duty_to_wake());
  EXPECT_FALSE(ring->take_duty_to_wake());
  ring->stop_watching();
  EXPECT_TRUE(ring->take_duty_to_wake());
}

TEST(MessageRing, ADamagedPositionOrLengthGivesAnEmptyMessage) {
  for (const size_t offset : {3, 19, 34, 35}) {
    const auto ring = std::make_unique<MessageRing>();
    ring->push("hello");
    std::memset(reinterpret_cast<char*>(ring.get()) + offset, 0x7f, 1);
    std::array<char, 64> buffer{};
    EXPECT_EQ(ring->pop(buffer), "") << offset;
  }
}

}  // namespace
}  // namespace weft::clients::message_ring_test
