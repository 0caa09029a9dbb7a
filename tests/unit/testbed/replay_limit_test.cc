#include "lab/testbed/nodes/replay_limit.h"

#include <gtest/gtest.h>

namespace weft {
namespace {

constexpr Duration kPacket = 50us;
constexpr Duration kPatience = 1ms;
constexpr Instant kStart{1s};

TEST(ReplayLimit, WaitsForAStreamButNotForLong) {
  ReplayLimit limit(2, kPacket, kPatience);
  for (int packet = 1; packet <= 20; ++packet) limit.note_data(1, kStart + packet * kPacket);
  const Instant last = kStart + 20 * kPacket;
  EXPECT_EQ(limit.level(last + kPatience / 2), last);
  EXPECT_EQ(limit.level(last + 3 * kPatience), last + 2 * kPatience);
  EXPECT_EQ(limit.level(last + ReplayLimit::kMemory), kNever);
}

TEST(ReplayLimit, NeverWaitsForLonePackets) {
  ReplayLimit limit(2, kPacket, kPatience);
  for (int packet = 1; packet <= 100; ++packet) limit.note_data(0, kStart + packet * 1ms);
  EXPECT_EQ(limit.level(kStart + 100ms), kNever);
}

}  // namespace
}  // namespace weft
