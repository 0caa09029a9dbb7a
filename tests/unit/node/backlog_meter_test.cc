#include "core/node/backlog_meter.h"

#include <gtest/gtest.h>

namespace weft {
namespace {

// The time for each packet, as measured over 1,000 of which every hundredth also meets `stall`.
Duration measure(Duration each, Duration stall) {
  BacklogMeter meter;
  Instant now;
  for (int packet = 0; packet < 1000; ++packet) {
    meter.count_unless_stalled(100, packet > 0, now);
    now += each + (packet % 100 == 50 ? stall : 0s);
  }
  return meter.time * 100 / meter.bytes;
}

TEST(BacklogMeter, SeesASlowLinkButNotAStalledProcess) {
  EXPECT_EQ(measure(400us, 0s), 400us);
  EXPECT_EQ(measure(100us, 30ms), 100us);
}

}  // namespace
}  // namespace weft
