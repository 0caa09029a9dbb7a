#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "lab/scenario/step_sequencer.h"
#include "lab/sim/fabric.h"

namespace weft::sim {

// The program that each host of a job with `survive` runs. A step is an all-reduce and then a
// barrier, so whoever has ended it knows that all hold the sum. After an error the host shrinks its
// group, and does the step again there unless all survivors hold the sum.
class SurvivingJob {
 public:
  // `first_tasks` has the all-reduce of each of the job's groups.
  SurvivingJob(const std::vector<std::shared_ptr<const Task>>& first_tasks, const Shape& shape,
               StepSequencer& steps, Fabric& fabric, Instant origin);

  void release(HostId host, Instant time);
  void note(const Ending& ending);

 private:
  struct Generation {
    int group = 0;  // Of the job's.
    std::shared_ptr<VotingGroup> voting;
    std::vector<HostId> lost;               // Since the job began.
    std::shared_ptr<const Task> latest[2];  // The all-reduce and the barrier, which hosts share.
    std::map<membership::Successor, std::shared_ptr<Generation>> successors;
  };

  struct Program {
    enum class Phase : uint8_t { kIdle, kInStep, kVoting };

    std::shared_ptr<Generation> generation;
    Phase phase = Phase::kIdle;
    uint64_t step = 0;
    Instant released_at;
    uint64_t next_sequence = 0;
    uint64_t steps_held = 0;
    GroupId summed_in = 0;  // The latest of those.
    std::optional<Error> exit;
  };

  void begin_next(HostId host, Instant time);
  void shrink(HostId host);
  void move_on(HostId host, const membership::Successor& successor, Instant time);
  std::shared_ptr<Generation> successor_of(Generation& parent, const membership::Successor& chosen);
  void end_step(HostId host, Instant time);
  void tell_voters(HostId host, std::function<void(Voters&)> order);

  Shape shape_;
  StepSequencer& steps_;
  Fabric& fabric_;
  Instant origin_;
  std::map<HostId, Program> programs_;
};

}  // namespace weft::sim
