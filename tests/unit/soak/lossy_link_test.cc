#include <gtest/gtest.h>

#include "lab/soak/plan_runner.h"

namespace weft::soak::lossy_link_test {
namespace {

TEST(Soak, FindsALinkThatLosesOnePacketInFifty) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const std::optional<Violation> violation =
        run_plan(draw_plan_with_a_lossy_link(seed)).violation;
    EXPECT_FALSE(violation) << seed << ": " << violation->what;
  }
}

// The last data to arrive took a link that had just failed for its losses, and the other path is
// dead but has no verdict yet.
TEST(Soak, SendsNoUrgentCopyByAFailedPathThatDoesNotCrawl) {
  for (const uint64_t seed : {700147276, 700116911}) {
    const std::optional<Violation> violation = run_plan(draw_plan(seed)).violation;
    EXPECT_FALSE(violation) << seed << ": " << violation->what;
  }
}

}  // namespace
}  // namespace weft::soak::lossy_link_test
