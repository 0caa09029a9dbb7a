#include <gtest/gtest.h>

#include "lab/soak/plan_runner.h"

namespace weft::soak::slow_disks_test {
namespace {

void expect_no_violation(const Plan& plan) {
  const std::optional<Violation> violation = run_plan(plan).violation;
  EXPECT_FALSE(violation) << plan.scenario.seed << ": " << violation->what;
}

TEST(Soak, KeepsEveryPromiseOnSlowDisks) {
  for (uint64_t seed = 1; seed <= 50; ++seed) expect_no_violation(draw_plan_with_slow_disks(seed));
}

TEST(Soak, AFileWaitsBehindOthersOnABusyDisk) {
  for (const uint64_t seed : {960009872, 960040769}) expect_no_violation(draw_plan(seed));
}

// These failed when each call to their disks took 11 round trips.
TEST(Soak, AFileWaitsForEachOfItsOwnSlowSteps) {
  for (const uint64_t seed : {5069928, 5088964}) {
    Plan plan = draw_well_behaved_plan(seed);
    plan.disks.access = 11 * plan.round_trip;
    expect_no_violation(plan);
  }
}

TEST(Soak, AQuestionDoesNotWaitForThoseThatHaveBeenAnswered) {
  for (const uint64_t seed : {10904, 11389}) expect_no_violation(draw_plan(seed));
  expect_no_violation(draw_plan(1506, /*lanes=*/3));
}

TEST(Soak, ARetryIsNotGivenAFailureFromBeforeTheDiskWasMended) {
  expect_no_violation(draw_plan(960049768));
}

}  // namespace
}  // namespace weft::soak::slow_disks_test
