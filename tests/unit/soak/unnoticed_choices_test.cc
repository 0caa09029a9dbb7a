#include <gtest/gtest.h>

#include "lab/soak/plan_runner.h"

namespace weft::soak::unnoticed_choices_test {
namespace {

TEST(Soak, GivesNoWrongAnswerWhileHostsPlanByDifferentSettings) {
  Outcome totals;
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    const Outcome outcome = run_plan(draw_plan_with_mixed_settings(seed));
    EXPECT_FALSE(outcome.violation)
        << "weft soak --mixed --replay " << seed << ": " << outcome.violation->what;
    totals.tasks_succeeded += outcome.tasks_succeeded;
    totals.tasks_failed += outcome.tasks_failed;
  }
  EXPECT_GT(totals.tasks_failed, 0);
  EXPECT_GT(totals.tasks_succeeded, totals.tasks_failed);
}

TEST(Soak, RefusesHostsThatChoseDifferentlyThoughTheirStreamsAgree) {
  const uint64_t seeds[] = {
      151,  186,  280,  // Only some hosts' settings allow for a relief.
      1403, 2946,       // A result would be wrong.
  };
  for (const uint64_t seed : seeds) {
    const std::optional<Violation> violation =
        run_plan(draw_plan_with_mixed_settings(seed)).violation;
    EXPECT_FALSE(violation) << "weft soak --mixed --replay " << seed << ": " << violation->what;
  }
}

}  // namespace
}  // namespace weft::soak::unnoticed_choices_test
