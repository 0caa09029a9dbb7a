#pragma once

#include <memory>
#include <string>
#include <vector>

#include "lab/scenario/step_sequencer.h"
#include "lab/sim/fabric.h"
#include "lab/sim/surviving_job.h"

namespace weft::sim {

// Turns one job's steps into tasks on simulated hosts, and reports their endings to the job's
// StepSequencer. It runs between windows, so a step may be released up to one window late.
class JobRunner {
 public:
  JobRunner(const Scenario& scenario, int index, Fabric& fabric, Instant origin);

  void note(const Ending& ending);

  // Fails the step that is under way.
  void abandon(const Error& error);

  const StepSequencer& steps() const { return steps_; }
  bool is_over() const { return steps_.is_over(); }

 private:
  struct Group {
    GroupId id = 0;
    std::shared_ptr<const Roster> roster;
  };

  void regroup();
  void release();
  void join_accounts();
  void go_on_if_step_is_over();
  std::vector<std::shared_ptr<const Task>> tasks_of(int step) const;
  Task task_of(int step, int group) const;

  const Scenario& scenario_;
  int index_;
  StepSequencer steps_;
  const Workload& workload_ = steps_.workload();
  Fabric& fabric_;
  Instant origin_;
  std::vector<Group> groups_;
  int first_step_of_group_ = 0;
  std::vector<int> rank_of_host_;
  int64_t endings_left_ = 0;
  std::optional<SurvivingJob> survivors_;
};

}  // namespace weft::sim
