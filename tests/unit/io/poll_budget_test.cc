#include "io/poll_budget.h"

#include <gtest/gtest.h>

namespace weft::poll_budget_test {
namespace {

// A thread that would poll once every `period`.
struct Poller {
  // The share of 100 s that it spends polling, if each poll takes so long.
  double share(Duration period, Duration each, bool finds_event) {
    Duration polled{};
    for (const Instant end = now + 100s; now < end; now += period) {
      if (budget.grant(now) == now) continue;
      budget.note_poll(now, now + each, finds_event);
      polled += each;
    }
    return ratio(polled, 100s);
  }

  PollBudget budget;
  Instant now;
};

TEST(PollBudget, PollsEveryTimeWhileEventsComeSoon) {
  EXPECT_DOUBLE_EQ(Poller().share(1ms, 20us, true), 0.02);
}

TEST(PollBudget, WastesUnderOnePercentIfEventsComeLate) {
  EXPECT_LT(Poller().share(600us, 300us, false), 0.01);
}

TEST(PollBudget, LosesUnderOnePercentToThreadsThatKeepTheCore) {
  EXPECT_LT(Poller().share(4ms, 3ms, true), 0.01);
}

TEST(PollBudget, PollsForAPeerThatHasToBeWoken) {
  EXPECT_DOUBLE_EQ(Poller().share(1ms, 250us, true), 0.25);
}

TEST(PollBudget, GoesOnAfterOneLostTimeSlice) {
  PollBudget budget;
  const Instant later = Instant() + 4ms;
  budget.note_poll(Instant(), later, true);
  EXPECT_GT(budget.grant(later), later);
}

TEST(PollBudget, ResumesOnceItPaysAgain) {
  Poller poller;
  poller.share(100s, 100s, true);
  EXPECT_GT(poller.share(1ms, 20us, true), 0.019);
}

}  // namespace
}  // namespace weft::poll_budget_test
