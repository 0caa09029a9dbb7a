#include "core/health/loss_evidence.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace weft::loss_evidence_test {
namespace {

// Of 1,000 routes that lose this share, how many come to `verdict` within so many probes.
template <typename Verdict>
int routes_that(Verdict verdict, double loss, int probes) {
  Random random(1);
  int routes = 0;
  for (int route = 0; route < 1000; ++route) {
    LossEvidence evidence;
    for (int probe = 0; probe < probes && !verdict(evidence); ++probe) {
      evidence.count(random.chance(loss), {});
    }
    routes += verdict(evidence) ? 1 : 0;
  }
  return routes;
}

TEST(LossEvidence, FailsTwoPercentQuicklyAndATenthOfAPercentNever) {
  const auto fails = [](const LossEvidence& evidence) { return evidence.has_failed(); };
  EXPECT_GT(routes_that(fails, 0.02, 1500), 990);
  EXPECT_GT(routes_that(fails, 0.01, 8000), 990);
  EXPECT_EQ(routes_that(fails, 0.001, 20'000), 0);
}

TEST(LossEvidence, ClearsACleanRouteAndNeverOneThatLosesOnePercent) {
  const auto clears = [](const LossEvidence& evidence) { return evidence.is_sound(); };
  EXPECT_EQ(routes_that(clears, 0, 1800), 1000);
  EXPECT_EQ(routes_that(clears, 0.01, 10'000), 0);
}

}  // namespace
}  // namespace weft::loss_evidence_test
