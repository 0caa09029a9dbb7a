#include "lab/scenario/step_sequencer.h"

#include "unit/scenario/examples.h"

namespace weft {
namespace {

TEST(StepSequencer, AStepIsDueOneGapAfterTheLastAndAFailureEndsTheJob) {
  const Scenario scenario = on_small_fabric(
      R"(job = [{kind = "incast", size = "1KB", steps = 3, start = "5ms", gap = "2ms"}])");
  StepSequencer steps(scenario, 0);
  EXPECT_EQ(steps.release(0ms), 5ms);
  steps.note_end(9ms, {});
  steps.note_end(8ms, {});
  EXPECT_EQ(steps.end_step().end, 9ms);
  EXPECT_EQ(steps.due(), 11ms);
  EXPECT_FALSE(steps.is_over());

  EXPECT_EQ(steps.release(12ms), 12ms);
  steps.note_end(13ms, Error{ErrorCode::kPeerLost, "the cause"});
  steps.note_end(14ms, Error{ErrorCode::kAborted, "a consequence"});
  const StepRecord& failed = steps.end_step();
  EXPECT_EQ(failed.start, 12ms);
  EXPECT_EQ(failed.status.error().code, ErrorCode::kPeerLost);
  EXPECT_TRUE(steps.is_over());
}

}  // namespace
}  // namespace weft
