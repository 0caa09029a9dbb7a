// Whom a timeout names, where several hosts look suspect.

#include <gtest/gtest.h>

#include "lab/soak/plan_runner.h"

namespace weft::soak::culprit_test {
namespace {

void expect_promises_kept(uint64_t seed) {
  const std::optional<Violation> violation = run_plan(draw_plan(seed)).violation;
  EXPECT_FALSE(violation) << seed << ": " << violation->what;
}

TEST(Culprit, IsAHostWhoseRanksStayAwayAndNotOneBehindAChokedCable) {
  expect_promises_kept(700055257);
  expect_promises_kept(820059569);
}

TEST(Culprit, IsToldInTimeByAWitnessThatHasRestarted) {
  expect_promises_kept(820148645);
}

TEST(Culprit, IsAHostWhoseRanksHaveGonePastTheCall) {
  expect_promises_kept(810117588);
}

TEST(Culprit, IsThisHostIfItsChokedCableHasDied) {
  expect_promises_kept(820137008);
}

}  // namespace
}  // namespace weft::soak::culprit_test
