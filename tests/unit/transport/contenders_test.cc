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
  for (HostId host = 0; host < 4; ++host) contenders_.add({}, host, 1);
  for (HostId host = 4; host < 36; ++host) contenders_.add({}, host, 1.0F / 32);
  EXPECT_DOUBLE_EQ(contenders_.equals_of(1), 5);
  EXPECT_DOUBLE_EQ(contenders_.equals_of(1.0F / 32), 36);
}

TEST_F(ContendersTest, AHostCountsOnceAndLeavesNothingBehind) {
  contenders_.add({}, 0, 1);
  for (const float bulk : {0.1F, 0.5F, 0.3F}) contenders_.add({}, 1, bulk);
  EXPECT_DOUBLE_EQ(contenders_.equals_of(1), 1.5);
  for (int stream = 0; stream < 3; ++stream) contenders_.remove({}, 1);
  contenders_.add({}, 2, 0.25F);
  EXPECT_DOUBLE_EQ(contenders_.equals_of(1), 1.25);
}

constexpr Claim kMessage{.kind = Claim::kMessage};
constexpr Claim kWide{.kind = Claim::kWide};

TEST_F(ContendersTest, SeveralMessagesYieldOnlyToAWideOperation) {
  const Instant now = Instant() + 1s;
  for (HostId host = 0; host < 20; ++host) contenders_.add(kMessage, host);
  contenders_.add({}, 20);
  EXPECT_EQ(contenders_.share(kMessage, now), 1);
  EXPECT_EQ(contenders_.hosts(kDefaultWeight, 0, now), 21);

  contenders_.add(kWide, 0);
  EXPECT_LT(20 * contenders_.share(kMessage, now), 0.15);
  EXPECT_EQ(contenders_.share(kWide, now), 1);
  EXPECT_EQ(contenders_.share({}, now), 1);
  EXPECT_EQ(contenders_.hosts(kDefaultWeight, 0, now), 2);

  for (HostId host = 1; host < 20; ++host) contenders_.remove(kMessage, host);
  EXPECT_EQ(contenders_.share(kMessage, now), 1);
}

TEST_F(ContendersTest, MessagesGetTheLinkWhileAWideOperationIsStalled) {
  contenders_.add(kWide, 0);
  for (const HostId host : {1, 2}) contenders_.add(kMessage, host);
  Instant now = Instant() + 1s;
  for (int round = 0; round < 20; ++round) {
    contenders_.count_packets(0, kMessage, 1, now += timing_.feedback);
  }
  EXPECT_EQ(contenders_.share(kMessage, now), 0.5);
}

}  // namespace
}  // namespace weft
