#include "core/transport/outcomes.h"

#include <gtest/gtest.h>

namespace weft::outcomes_test {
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

TEST(Outcomes, GroupsThatHaveLongEndedKeepOnlyTheirLastMessages) {
  constexpr uint32_t kTags = 2000;
  constexpr GroupId kGroups = 150;
  constexpr UserId kOther = 7;
  Outcomes outcomes;
  for (GroupId group = 0; group < kGroups; ++group) {
    const UserId user = group == 1 ? kOther : kOperator;
    outcomes.keep(group, true);
    outcomes.record_success(group, 9, 0, 5, user);
    for (uint32_t tag = 1; tag <= kTags; ++tag) {
      const Sequence send = with_tag(kFirstSendSequence, tag);
      outcomes.record_success(group, 9, send, send, user);
    }
    outcomes.keep(group, false);
    if (group == 0) outcomes.keep(group, true);
  }
  size_t all = 0;
  for (GroupId group = 0; group < kGroups; ++group) {
    size_t known = 0;
    for (uint32_t tag = 1; tag <= kTags; ++tag) {
      known += outcomes.succeeded_for({group, with_tag(kFirstSendSequence, tag)}).has_value();
    }
    all += known;
    EXPECT_TRUE(known == kTags || (group > 1 && group < kGroups - 30)) << group;
    EXPECT_TRUE(outcomes.succeeded_for({group, 3}));
    EXPECT_TRUE(outcomes.succeeded_for({group, with_tag(kFirstSendSequence, kTags)}));
  }
  EXPECT_LT(all, Outcomes::kBytesOfEndedGroups / 80);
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

constexpr size_t kSmallShare = 1 << 20;
constexpr UserId kTenant = 2002;

TEST(Outcomes, ATenantsBusyGroupsForgetTheirOldestAndNobodyElseLosesAny) {
  constexpr uint32_t kTags = 20'000;
  const auto send = [](uint32_t tag) { return with_tag(kFirstSendSequence, tag); };
  Outcomes outcomes(kSmallShare);
  const auto record = [&](GroupId group, UserId user, uint32_t tags) {
    outcomes.record_success(group, 9, 0, 5, user);
    for (uint32_t tag = tags; tag > 0; --tag) {
      outcomes.record_success(group, 9, send(tag), send(tag), user);
    }
  };
  const auto count_known = [&](GroupId group, uint32_t tags) {
    uint32_t known = 0;
    for (uint32_t tag = 1; tag <= tags; ++tag)
      known += !!outcomes.succeeded_for({group, send(tag)});
    return known;
  };
  record(100, kOperator, kTags);
  record(101, kTenant + 1, 5000);
  record(102, kTenant, 100);
  for (GroupId group = 0; group < 8; ++group) record(group, kTenant, kTags);
  size_t known = 0;
  for (GroupId group = 0; group < 8; ++group) {
    known += count_known(group, kTags);
    EXPECT_EQ(count_known(group, 100), 100) << "the latest";
    EXPECT_TRUE(outcomes.succeeded_for({group, 5}));
    outcomes.forget(group);
  }
  EXPECT_LT(known, kSmallShare / 80);
  EXPECT_EQ(count_known(100, kTags), kTags);
  EXPECT_EQ(count_known(101, 5000), 5000);
  EXPECT_EQ(count_known(102, 100), 100);
  record(103, kTenant, 5000);
  EXPECT_EQ(count_known(103, 5000), 5000) << "the share has come back";
}

TEST(Outcomes, NoNumberOfTenantsGroupsPushesOutAnothers) {
  constexpr GroupId kMany = 100'000;
  const Error error{ErrorCode::kAborted, "aborted"};
  Outcomes outcomes;
  outcomes.record_success(0, 9, 0, 0);
  outcomes.record_success(1, 9, 0, 0, kTenant - 1);
  outcomes.record_failure(2, error, kTenant - 1);
  size_t known = 0;
  for (GroupId group = 3; group < kMany; ++group) {
    outcomes.record_success(group, 9, 0, 0, kTenant + group % 10);
    outcomes.record_failure(kMany + group, error, kTenant);
    outcomes.record_failure(2 * kMany + group, error);  // As from another host.
  }
  for (GroupId group = 0; group < 3 * kMany; ++group) {
    if (outcomes.succeeded_for({group, 0}) || outcomes.failure_of(group) != nullptr) ++known;
  }
  EXPECT_TRUE(outcomes.succeeded_for({0, 0}));
  EXPECT_TRUE(outcomes.succeeded_for({1, 0}));
  EXPECT_NE(outcomes.failure_of(2), nullptr);
  EXPECT_LE(known, 32'768);
}

TEST(Outcomes, UsersThatHaveLongGoneLeaveANewcomerItsThousandsOfGroups) {
  constexpr GroupId kEarlier = 40'000;
  Outcomes outcomes;
  for (GroupId group = 0; group < kEarlier; ++group) {
    outcomes.record_success(group, 9, 0, 0, kTenant + 1 + group / 400);
  }
  for (GroupId group = kEarlier; group < kEarlier + 8000; ++group) {
    outcomes.record_success(group, 9, 0, 0, kTenant);
  }
  EXPECT_TRUE(outcomes.succeeded_for({kEarlier, 0}));
  EXPECT_FALSE(outcomes.succeeded_for({0, 0}));
}

TEST(Outcomes, ATenantsShareBoundsItsIncarnationsToo) {
  Outcomes outcomes(kSmallShare);
  size_t known = 0;
  for (const bool is_counting : {false, true}) {
    for (uint64_t each = 0; each < 20'000; ++each) {
      if (!is_counting) outcomes.record_success(each % 500, each, each, each, kTenant);
      if (is_counting && outcomes.succeeded_for({each % 500, each})) ++known;
    }
  }
  EXPECT_GT(known, kSmallShare / 1024);
  EXPECT_LT(known, kSmallShare / 256);
}

}  // namespace
}  // namespace weft::outcomes_test
