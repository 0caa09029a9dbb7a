#pragma once

#include <memory>
#include <string>
#include <vector>

#include "lab/scenario/record.h"
#include "lab/scenario/workload.h"
#include "lab/sim/fabric.h"

namespace weft::sim {

// Releases one job's steps, and records how they end. It runs between windows, so a step is
// released up to one window after its time. Its clock starts at the true release.
class JobRunner {
 public:
  JobRunner(const Scenario& scenario, int index, Fabric& fabric, Instant origin);

  void note(const Ending& ending);

  // Fails the step that is under way.
  void abandon(const Error& error);

  bool is_over() const { return endings_left_ == 0; }
  int steps_ended() const { return static_cast<int>(record_.steps.size()); }
  const JobRecord& record() const { return record_; }

 private:
  void release(Instant time);
  std::vector<std::shared_ptr<const Task>> tasks_of(int step) const;
  Task common_task(int step) const;
  void end_step();

  const Scenario& scenario_;
  int index_;
  Workload workload_;
  Fabric& fabric_;
  Instant origin_;
  std::shared_ptr<const Roster> roster_;
  std::vector<int> rank_of_host_;
  StepRecord step_;
  int64_t endings_left_ = 0;
  JobRecord record_;
};

}  // namespace weft::sim
