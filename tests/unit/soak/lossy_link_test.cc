#include <gtest/gtest.h>

#include "lab/soak/plan_runner.h"

namespace weft::soak {
namespace {

TEST(Soak, FindsALinkThatLosesOnePacketInFifty) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const std::optional<Violation> violation =
        run_plan(draw_plan_with_a_lossy_link(seed)).violation;
    EXPECT_FALSE(violation) << seed << ": " << violation->what;
  }
}

}  // namespace
}  // namespace weft::soak
