#include <gtest/gtest.h>

#include "lab/soak/plan_runner.h"

namespace weft::soak::roll_call_test {
namespace {

// A ring's sum passes through three hosts. The first two come back with new input while the third
// is paused, and it then hands them the old sum.
TEST(Soak, GivesNeighboursThatBothComeBackNoSumOfTheirPredecessors) {
  const std::optional<Violation> violation = run_plan(draw_plan(950028543)).violation;
  EXPECT_FALSE(violation) << violation->what;
}

// `weft soak --disputes` has no roll calls, so that ranks that come back get as far as disputing.
TEST(Soak, KeepsEveryPromiseInADisputeThatFollowsARollCall) {
  uint64_t changes_of_plan = 0;
  const auto run = [&](uint64_t seed, int lanes) {
    Plan plan = draw_disputed_plan(seed, lanes);
    add_roll_calls(plan);
    const Outcome outcome = run_plan(plan);
    EXPECT_FALSE(outcome.violation) << "seed " << seed << ": " << outcome.violation->what;
    changes_of_plan += outcome.changes_of_plan;
  };
  run(813001016, 3);
  for (uint64_t seed = 1; seed <= 40; ++seed) run(seed, seed % 4 == 0 ? 3 : 1);
  EXPECT_GT(changes_of_plan, 0);
}

}  // namespace
}  // namespace weft::soak::roll_call_test
