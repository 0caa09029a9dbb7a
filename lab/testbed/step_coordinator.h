#pragma once

#include <functional>
#include <string>
#include <vector>

#include "lab/scenario/step_sequencer.h"
#include "lab/testbed/agent_client.h"
#include "lab/testbed/clocks.h"

namespace weft::testbed {

// Is given a line of text after each step, for the user.
using Progress = std::function<void(const std::string& line)>;

// Carries out, on all the machines of a run, the steps that each job's StepSequencer calls for.
//
// A job cycles through three phases: its ranks check the last step and make the next one's data,
// wait for the release, and run the step. Checking is not the fabric's work, so the scenario's
// clock is stopped for it. But the clock cannot stop while another job's step is running, and then
// checking delays the release.
class StepCoordinator {
 public:
  // Requests are sent `lead_time` before they take effect, so that they reach every rank and node.
  StepCoordinator(const Scenario& scenario, AgentClient& agents, Duration lead_time,
                  Progress progress);

  Result<std::vector<JobRecord>> run();

  // What the scenario's clock read at a time on one machine's.
  Duration reading_at(int machine, int64_t ticks) const;

 private:
  enum class Phase { kPreparing, kWaiting, kRunning, kDone };

  struct JobState {
    StepSequencer steps;
    Phase phase = Phase::kPreparing;
    int reports_pending = 0;
    Duration earliest_start{};
    Ended ended;        // The reports so far, merged, with their times on our own clock.
    Prepared prepared;  // Merged likewise.
  };

  void on_report(int machine, const AgentReply& report);
  void prepare(int job);
  void release(int job);
  void note_ends_of_hosts(JobState& job);
  void end_step(int job);
  void stop_clock();
  Status start_clock();
  Instant release_what_is_due();
  bool is_any(Phase phase) const;

  const Scenario& scenario_;
  AgentClient& agents_;
  int machines_with_hosts_ = 0;  // No step waits for the others, which may be lost.
  Duration lead_time_;
  Progress progress_;
  ScenarioClock clock_;
  Duration last_end_{};
  std::vector<JobState> jobs_;
};

}  // namespace weft::testbed
