#include "core/transport/contenders.h"

#include <gtest/gtest.h>

#include "config/units.h"

namespace weft {
namespace {

class ContendersTest : public testing::Test {
 protected:
  Settings settings_{.shape = {.leaves = 8, .spines = 2, .hosts_per_leaf = 8},
                     .link_rate = Rate::from_bits_per_second(100'000'000'000)};
  Timing timing_{settings_};
  Contenders contenders_{timing_, 1};
};

TEST_F(ContendersTest, RoomIsSharedByBulkButNobodyGetsLessThanAnEqualPart) {
  for (HostId host = 0; host < 4; ++host) contenders_.add(1, host, 1);
  for (HostId host = 4; host < 36; ++host) contenders_.add(1, host, 1.0F / 32);
  EXPECT_DOUBLE_EQ(contenders_.equals_of(1), 5);
  EXPECT_DOUBLE_EQ(contenders_.equals_of(1.0F / 32), 36);
}

TEST_F(ContendersTest, AHostCountsOnceAndLeavesNothingBehind) {
  contenders_.add(1, 0, 1);
  for (const float bulk : {0.1F, 0.5F, 0.3F}) contenders_.add(1, 1, bulk);
  EXPECT_DOUBLE_EQ(contenders_.equals_of(1), 1.5);
  for (int stream = 0; stream < 3; ++stream) contenders_.remove(1, 1);
  contenders_.add(1, 2, 0.25F);
  EXPECT_DOUBLE_EQ(contenders_.equals_of(1), 1.25);
}

}  // namespace
}  // namespace weft
