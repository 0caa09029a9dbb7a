#include "core/transport/outcomes.h"

#include <gtest/gtest.h>

namespace weft {
namespace {

TEST(Outcomes, ForgetsNoGroupWhileItIsKept) {
  constexpr GroupId kMany = 20'000;
  Outcomes outcomes;
  GroupId next = 1;
  const auto record_many = [&](bool are_kept) {
    for (const GroupId end = next + kMany; next < end; ++next) {
      outcomes.keep(next, are_kept);
      outcomes.record_success(next, 9, 0, 0);
    }
  };
  outcomes.record_success(0, 9, 0, 0);
  record_many(true);
  EXPECT_TRUE(outcomes.succeeded_for({0, 0}));
  outcomes.keep(1, false);
  EXPECT_TRUE(outcomes.succeeded_for({1, 0}));
  record_many(false);
  for (GroupId group = 0; group <= kMany; ++group) {
    ASSERT_EQ(outcomes.succeeded_for({group, 0}).has_value(), group > 1) << group;
  }
}

}  // namespace
}  // namespace weft
