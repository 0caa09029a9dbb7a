#include <gtest/gtest.h>

#include "lab/soak/plan_runner.h"

namespace weft::soak {
namespace {

// A ring's sum passes through three hosts. The first two come back with new input while the third
// is paused, and it then hands them the old sum.
TEST(Soak, GivesNeighboursThatBothComeBackNoSumOfTheirPredecessors) {
  const std::optional<Violation> violation = run_plan(draw_plan(950028543)).violation;
  EXPECT_FALSE(violation) << violation->what;
}

}  // namespace
}  // namespace weft::soak
