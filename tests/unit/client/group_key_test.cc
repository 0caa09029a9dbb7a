#include "client_protocol/group_key.h"

#include <gtest/gtest.h>

namespace weft::clients::group_key_test {
namespace {

constexpr GroupKey kKey = {0x0123456789abcdef, 0xfedcba9876543210};

TEST(GroupKey, IsLeftAloneWithoutARoundTrip) {
  EXPECT_EQ(with_round_trip(kKey, 0s), kKey);
  EXPECT_EQ(round_trip_in(kKey), 0s);
}

TEST(GroupKey, CarriesARoundTripThatSubsetsInheritExactly) {
  for (Duration measured = 100ns; measured < 10s; measured = measured * 7 / 5) {
    const GroupKey key = with_round_trip(kKey, measured);
    EXPECT_GE(round_trip_in(key), measured);
    EXPECT_LE(round_trip_in(key), measured * 9 / 8);
    EXPECT_EQ(with_round_trip(kKey, round_trip_in(key)), key);
    EXPECT_EQ(key[0], kKey[0]);
    EXPECT_EQ(static_cast<uint32_t>(key[1]), static_cast<uint32_t>(kKey[1]));
  }
}

}  // namespace
}  // namespace weft::clients::group_key_test
