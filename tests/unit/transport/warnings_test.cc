#include "core/transport/warnings.h"

#include <gtest/gtest.h>

namespace weft {
namespace {

constexpr Instant kStart{};

TEST(Warnings, OneSaidAtTheLastMomentDoesNotHideDeafness) {
  Warnings warnings;
  warnings.say({0, 1, "does not answer", kStart + 5s});
  warnings.say({0, 2, "does not answer", kStart + 10s});
  EXPECT_TRUE(warnings.is_unechoed(kStart, kStart + 9s));
  warnings.hear({0, 2, "does not answer", kStart + 10s});
  EXPECT_FALSE(warnings.is_unechoed(kStart, kStart + 9s));
}

TEST(Warnings, AHostWithManyStalledOperationsWarnsOnce) {
  Warnings warnings;
  warnings.say({0, 1, "does not answer", kStart + 5s});
  EXPECT_FALSE(warnings.is_news(0, 2, kStart + 4s));
  EXPECT_TRUE(warnings.is_news(0, 2, kStart + 6s));
}

TEST(Warnings, AHostWarnsOnceHoweverManyOthersDo) {
  Warnings warnings;
  warnings.say({0, 1000, "does not answer", kStart + 5s});
  for (HostId witness = 1; witness < 100; ++witness) {
    warnings.hear({witness, static_cast<HostId>(1000 + witness), "does not answer", kStart + 5s});
  }
  EXPECT_FALSE(warnings.is_news(0, 1000, kStart + 4s));
}

TEST(Warnings, OnlyTheLatestAccusationOfAWitnessCounts) {
  Warnings warnings;
  warnings.hear({1, 0, "has restarted", kStart + 5s});
  EXPECT_NE(warnings.accusation(1, 0, kStart), nullptr);
  EXPECT_EQ(warnings.accusation(1, 0, kStart + 6s), nullptr);
  warnings.hear({1, 2, "does not answer", kStart + 7s});
  EXPECT_EQ(warnings.accusation(1, 0, kStart), nullptr);
}

TEST(Warnings, ASecondWitnessCountsWhileItsWarningIsRecent) {
  Warnings warnings;
  warnings.say({0, 3, "has fallen silent", kStart + 5s});
  EXPECT_FALSE(warnings.is_named_by_another(0, 3, kStart));
  warnings.hear({1, 3, "has restarted", kStart + 6s});
  EXPECT_TRUE(warnings.is_named_by_another(0, 3, kStart));
  EXPECT_FALSE(warnings.is_named_by_another(0, 3, kStart + 7s));
}

TEST(Warnings, AHostThatLosesTouchRemembersWhatItKnewBefore) {
  Warnings warnings;
  warnings.say({0, 2, "does not answer", kStart + 5s});
  warnings.hear({0, 2, "does not answer", kStart + 5s});
  EXPECT_EQ(warnings.before_losing_touch(kStart), nullptr);
  warnings.say({0, 1, "does not answer", kStart + 8s});
  ASSERT_NE(warnings.before_losing_touch(kStart), nullptr);
  EXPECT_EQ(warnings.before_losing_touch(kStart)->culprit, 2);
  EXPECT_EQ(warnings.before_losing_touch(kStart + 6s), nullptr) << "there was progress since";
}

}  // namespace
}  // namespace weft
