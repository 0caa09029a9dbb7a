#include <gtest/gtest.h>

#include "lab/soak/plan_runner.h"

namespace weft::soak::resumed_operation_test {
namespace {

// The timeout runs out while the daemon of a host that only sends is away.
TEST(Soak, NamesTheLostPeerOfAnOperationThatTimesOutAsItIsResumed) {
  const std::optional<Violation> violation = run_plan(draw_plan(7025426)).violation;
  EXPECT_FALSE(violation) << violation->what;
}

TEST(Soak, CountsBytesThatAreFirstAcknowledgedAfterARestartAsProgress) {
  const std::optional<Violation> violation = run_plan(draw_plan(553108850)).violation;
  EXPECT_FALSE(violation) << violation->what;
}

// It is frozen a tenth of a round trip after it starts, which is between two looks of the checkers.
TEST(Soak, CountsFromTheLastStopOfADaemonHoweverBrieflyItRan) {
  const std::optional<Violation> violation = run_plan(draw_plan(810133843)).violation;
  EXPECT_FALSE(violation) << violation->what;
}

}  // namespace
}  // namespace weft::soak::resumed_operation_test
