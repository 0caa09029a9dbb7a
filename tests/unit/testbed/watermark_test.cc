#include "lab/testbed/nodes/watermark.h"

#include <gtest/gtest.h>

namespace weft::watermark_test {
namespace {

constexpr Duration kPacket = 50us;
constexpr Duration kMaxLag = 1ms;
constexpr Instant kStart{1s};

TEST(Watermark, WaitsForAStreamButNotForLong) {
  Watermark watermark(2, kPacket, kMaxLag);
  for (int packet = 1; packet <= 20; ++packet) watermark.note_data(1, kStart + packet * kPacket);
  const Instant last = kStart + 20 * kPacket;
  EXPECT_EQ(watermark.at(last + kMaxLag / 2), last);
  EXPECT_EQ(watermark.at(last + 3 * kMaxLag), last + 2 * kMaxLag);
  EXPECT_EQ(watermark.reported(last + 3 * kMaxLag), last);
  EXPECT_EQ(watermark.at(last + Watermark::kMemory), kNever);
}

TEST(Watermark, NeverWaitsForLonePackets) {
  Watermark watermark(2, kPacket, kMaxLag);
  for (int packet = 1; packet <= 100; ++packet) watermark.note_data(0, kStart + packet * 1ms);
  EXPECT_EQ(watermark.at(kStart + 100ms), kNever);
}

}  // namespace
}  // namespace weft::watermark_test
