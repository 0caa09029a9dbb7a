#include <gtest/gtest.h>

#include "lab/soak/plan_runner.h"

namespace weft::soak::slow_detour_test {
namespace {

// A cable loses packets one way and crawls the other. Of the lossy direction's detours, the only
// one whose train comes back crosses another link that crawls.
TEST(Soak, CallsNoLinkSlowForWhatOneDetourShows) {
  const std::optional<Violation> violation =
      run_plan(draw_plan_with_mixed_settings(1233)).violation;
  EXPECT_FALSE(violation) << violation->what;
}

// One direction crawls. The other's detours lose their trains, and the first's are bunched up.
TEST(Soak, CallsNoLinkSlowThatNoTrainHasMeasured) {
  const std::optional<Violation> violation = run_plan(draw_plan_with_slow_disks(1205)).violation;
  EXPECT_FALSE(violation) << violation->what;
}

// One uplink is probed at the fast rate for the whole run, and the next is always on probation.
TEST(Soak, BringsBackAHostsCableBesideUplinksThatWantEveryProbe) {
  const std::optional<Violation> violation = run_plan(draw_plan(810129162)).violation;
  EXPECT_FALSE(violation) << violation->what;
}

}  // namespace
}  // namespace weft::soak::slow_detour_test
