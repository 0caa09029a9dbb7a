#include "daemon/clients/group_timers.h"

#include <gtest/gtest.h>

namespace weft::clients::group_timers_test {
namespace {

TEST(GroupTimers, ATenantsCrowdIsLookedAtLessOftenAndDelaysNobodyElse) {
  constexpr GroupId kOthers = 0;
  constexpr GroupId kCrowd = 8192;
  GroupTimers timers;
  for (GroupId group = 0; group <= kCrowd; ++group)
    timers.look_by(group, group == kOthers ? 2001 : 2002, Instant());

  std::map<GroupId, int> looks;
  for (Instant now{}; now < Instant() + 1s;) {
    int in_pass = 0;
    now = std::max(now, timers.expire(now, [&](GroupId group) {
      ++looks[group];
      ++in_pass;
      return GroupTimers::Look{now + 5ms, 2};
    }));
    ASSERT_LT(in_pass, 100);
  }
  EXPECT_EQ(looks[kOthers], 200);
  for (GroupId group = 1; group <= kCrowd; ++group) ASSERT_NEAR(looks[group], 12, 2);
}

}  // namespace
}  // namespace weft::clients::group_timers_test
