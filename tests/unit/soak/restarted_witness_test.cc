#include <gtest/gtest.h>

#include "lab/soak/plan_runner.h"

namespace weft::soak::restarted_witness_test {
namespace {

// A host loses its ranks with its power, and the daemon of one that waits for it restarts twice.
TEST(Soak, ADaemonThatHasRestartedTwiceStillNamesAPeerThatLostItsRanks) {
  for (const uint64_t seed : {25004, 57063}) {
    const std::optional<Violation> violation = run_plan(draw_plan(seed)).violation;
    EXPECT_FALSE(violation) << violation->what;
  }
}

}  // namespace
}  // namespace weft::soak::restarted_witness_test
