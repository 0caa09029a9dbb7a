#pragma once

#include <map>
#include <set>
#include <vector>

#include "lab/scenario/record.h"
#include "lab/scenario/workload.h"

namespace weft {

// Decides when each step of one job is due and when the job is over, and keeps the job's record.
// The simulator and the testbed both drive it, so they time steps by the same rules. It has no
// clock: all times are given to it, on the scenario's clock.
class StepSequencer {
 public:
  StepSequencer(const Scenario& scenario, int job_index)
      : workload_(scenario, job_index), due_(workload_.job().start) {}

  const Workload& workload() const { return workload_; }
  const JobRecord& record() const { return record_; }

  // The index of the step that is under way, or else of the next one.
  int step() const { return static_cast<int>(record_.steps.size()); }

  // A job stops at its first failed step.
  bool has_failed() const { return step() > 0 && !record_.steps.back().status.ok(); }
  bool is_over() const { return has_failed() || step() == workload_.job().steps; }

  // When the scenario wants the next step released.
  Duration due() const { return due_; }

  // Begins the next step at its due time, or at `earliest` if the driver cannot be ready sooner,
  // and returns that time. The driver's lateness is not charged to the step.
  Duration release(Duration earliest);

  // Some part of the step has ended. The step keeps the latest time and the first failure.
  void note_end(Duration time, const Status& status);
  void note_transfer_end(int transfer, Duration time);  // Ignored unless it is a `transfers` job.
  StepRecord& current() { return current_; }
  void note_wrong_results(uint64_t count) { record_.wrong += count; }

  // In a job with `survive`, each host reports this in place of note_end(). A group has ended the
  // step if any of its hosts has, and those that have failed or were voted out then leave the job.
  struct HostEnd {
    HostId host = 0;
    Duration time{};
    Status status;              // A host that is dead, excluded or in a minority has failed.
    std::vector<HostId> lost;   // Who is no longer in its group. They need not report.
    uint64_t contributors = 0;  // Any digest of whose tensors it takes to be in the result.
  };
  void note_host_end(const HostEnd& end);
  bool awaits_hosts() const { return !awaited_.empty(); }
  bool has_left(HostId host) const { return left_.contains(host); }  // In a step that has ended.

  // For when all parts of the step have ended.
  const StepRecord& end_step();

 private:
  void settle_departures();

  Workload workload_;
  Duration due_;
  StepRecord current_;
  JobRecord record_;

  std::set<HostId> left_;
  // These four are of the step that is under way.
  std::map<HostId, int> awaited_;  // With their groups.
  std::set<HostId> voted_out_;
  std::map<int, std::vector<HostEnd>> failures_;  // By group,
  std::map<int, uint64_t> contributors_;          // and of those that have ended it.
};

}  // namespace weft
