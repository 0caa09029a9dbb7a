#include <gtest/gtest.h>

#include "lab/soak/plan_runner.h"

namespace weft::soak::survivor_test {
namespace {

// The one sound spine is drained, and the others crawl.
TEST(Soak, SearchesForAPathInTimeThoughMeasuredDelaysAreLong) {
  const std::optional<Violation> violation = run_plan(draw_plan_with_one_survivor(1183)).violation;
  EXPECT_FALSE(violation) << violation->what;
}

}  // namespace
}  // namespace weft::soak::survivor_test
