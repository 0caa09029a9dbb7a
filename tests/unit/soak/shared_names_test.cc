#include <gtest/gtest.h>

#include <set>

#include "lab/soak/plan_runner.h"

namespace weft::soak::shared_names_test {
namespace {

TEST(SharedNames, KeepEveryPromiseOnSeedsThatOnceBrokeOne) {
  const uint64_t seeds[] = {
      27,  // A file was called saved although it had never had its name.
      26,  // A partial file was changed after its check, and still got its name.
      17,  // A send that had been reported as failed replaced a newer file.
  };
  for (const uint64_t seed : seeds) {
    const Plan plan = draw_plan(seed);
    EXPECT_FALSE(plan.shared_names.empty()) << seed;
    const std::optional<Violation> violation = run_plan(plan).violation;
    EXPECT_FALSE(violation) << "weft soak --replay " << seed << ": " << violation->what;
  }
}

TEST(SharedNames, OverlappingSendsTakeEffectInTheOrderOfTheirCalls) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const std::optional<Violation> violation =
        run_plan(draw_plan_with_overlapping_sends(seed)).violation;
    EXPECT_FALSE(violation) << "weft soak --overlaps --replay " << seed << ": " << violation->what;
  }
}

TEST(SharedNames, EveryKindOfStepIsDrawn) {
  std::set<FileStep::Kind> kinds;
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    for (const SharedName& name : draw_plan(seed).shared_names) {
      for (const FileScript& script : name.fault_phase) {
        for (const FileStep& step : script) kinds.insert(step.kind);
      }
    }
  }
  EXPECT_EQ(kinds.size(), FileStep::kCopy + 1);
}

}  // namespace
}  // namespace weft::soak::shared_names_test
