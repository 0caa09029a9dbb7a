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

TEST(Outcomes, ForgetsOldTagsBeforeAnyCollective) {
  Outcomes outcomes;
  outcomes.record_success(1, 9, 0, 0);
  for (uint32_t tag = 1; tag < 70'000; ++tag) {
    const Sequence send = with_tag(kFirstSendSequence, tag);
    outcomes.record_success(1, 9, send, send);
    ASSERT_TRUE(outcomes.succeeded_for({1, send}));
  }
  EXPECT_TRUE(outcomes.succeeded_for({1, 0}));
  EXPECT_FALSE(outcomes.succeeded_for({1, with_tag(kFirstSendSequence, 1)}));
}

TEST(Outcomes, KeepsTheLatestMessagesThoughTheirTagsFall) {
  Outcomes outcomes;
  for (uint32_t tag = 70'000; tag > 0; --tag) {
    const Sequence send = with_tag(kFirstSendSequence, tag);
    outcomes.record_success(1, 9, send, send);
  }
  for (uint32_t tag = 1; tag < 30'000; ++tag) {
    ASSERT_TRUE(outcomes.succeeded_for({1, with_tag(kFirstSendSequence, tag)})) << tag;
  }
}

TEST(Outcomes, KeepsTheLatestMessagesOfAQuietPeerHoweverBusyOthersAre) {
  Outcomes outcomes;
  for (uint32_t tag = 1; tag < 200'000; ++tag) {
    const Sequence send = send_sequence(tag <= 1000 ? 1 : 2 + tag % 3, 0, tag, 0);
    outcomes.record_success(1, 9, send, send);
  }
  for (uint32_t tag = 1; tag <= 1000; ++tag) {
    ASSERT_TRUE(outcomes.succeeded_for({1, send_sequence(1, 0, tag, 0)})) << tag;
  }
}

}  // namespace
}  // namespace weft
