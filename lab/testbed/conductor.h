#pragma once

#include <functional>
#include <string>
#include <vector>

#include "lab/scenario/record.h"
#include "lab/scenario/workload.h"
#include "lab/testbed/agent_client.h"
#include "lab/testbed/clocks.h"

namespace weft::testbed {

// Hears a line now and then about how a run is going.
using Progress = std::function<void(const std::string& line)>;

// Takes the jobs of a scenario through their steps, on a agents whose ranks have been started.
//
// Each job goes round: its ranks check the last step and make the next one's data, wait for the
// release, and perform. The scenario's clock stands still while some job is checking and none is
// performing. It cannot while another job's bytes are moving, so then checking delays the release.
class Conductor {
 public:
  // `notice` is how long an order may take to reach every rank and node.
  Conductor(const Scenario& scenario, AgentClient& agents, Duration notice, Progress progress);

  Result<std::vector<JobRecord>> run();

  // What the scenario's clock read at a time on one machine's.
  Duration reading_at(int machine, int64_t ticks) const;

 private:
  enum class Phase { kPreparing, kWaiting, kPerforming, kDone };

  struct JobState {
    Workload workload;
    Phase phase = Phase::kPreparing;
    int answers_owed = 0;
    Duration release{};
    Ended ended;  // So far, on our own clock.
    JobRecord record;

    int step() const { return static_cast<int>(record.steps.size()); }
    bool has_failed() const { return step() > 0 && !record.steps.back().status.ok(); }
  };

  void hear(int machine, const AgentReply& report);
  void prepare(int job);
  void release(int job);
  void end_step(int job);
  void stop_clock();
  Status start_clock();
  Instant release_what_is_due();
  bool is_any(Phase phase) const;

  const Scenario& scenario_;
  AgentClient& agents_;
  Duration notice_;
  Progress progress_;
  ScenarioClock clock_;
  Duration last_end_{};
  std::vector<JobState> jobs_;
};

}  // namespace weft::testbed
