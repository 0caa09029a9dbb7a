#include "lab/scenario/step_sequencer.h"

#include "unit/scenario/examples.h"

namespace weft::step_sequencer_test {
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

TEST(StepSequencer, AGroupThatSurvivesHasEndedAStepIfAnyOfItsHostsHas) {
  const Scenario scenario = on_small_fabric(
      R"(job = [{kind = "allreduce", hosts = "0-3", size = "1KB", steps = 3, survive = true}])");
  const Error dead{ErrorCode::kPeerLost, "no power"};
  StepSequencer steps(scenario, 0);
  steps.release(0ms);
  steps.note_host_end({.host = 3, .time = 1ms, .status = dead});
  steps.note_host_end({.host = 0, .time = 5ms, .lost = {2}, .contributors = 7});
  EXPECT_TRUE(steps.awaits_hosts());
  steps.note_host_end({.host = 1, .time = 4ms, .lost = {2}, .contributors = 8});
  EXPECT_FALSE(steps.awaits_hosts());
  EXPECT_EQ(steps.end_step().left, (std::vector<HostId>{2, 3}));
  EXPECT_EQ(steps.record().wrong, 1u);
  EXPECT_FALSE(steps.has_failed());

  steps.release(6ms);
  steps.note_host_end({.host = 2, .time = 7ms});
  for (const HostId host : {0, 1}) steps.note_host_end({host, 8ms, dead});
  EXPECT_FALSE(steps.awaits_hosts());
  EXPECT_TRUE(steps.end_step().left.empty());
  EXPECT_TRUE(steps.has_failed());
}

}  // namespace
}  // namespace weft::step_sequencer_test
