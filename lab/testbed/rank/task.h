#pragma once

#include <weft/weft.h>

#include <memory>
#include <span>

#include "client/status.h"
#include "lab/scenario/workload.h"
#include "lab/testbed/messages.h"

namespace weft::testbed {

// The state of one rank. Like any application, it reaches Weft only through the public library.
struct Rank {
  Role role;
  Workload workload;
  weft_client* client = nullptr;
  weft_group* group = nullptr;  // Stays null in a durable job.
  std::span<std::byte> memory;  // Shared with the daemon.

  const Job& job() const { return workload.job(); }
  int host_rank() const { return role.rank() / job().ranks_per_host; }
  HostId host() const { return workload.ranks()[host_rank()]; }

  // Which of the job's groups it is in, how many ranks that has, and its own number there.
  int group_index() const { return role.rank() / count(); }
  int count() const { return job().ranks_per_group(); }
  int number() const { return role.rank() % count(); }
};

// What one rank does in each step of a job. There is one implementation for each kind of job.
class RankTask {
 public:
  virtual ~RankTask() = default;

  // Enough for any step. It is allocated once, because the daemon may be down between steps.
  virtual size_t memory_needed() const = 0;

  virtual Status prepare(int step) = 0;

  // Returns when the step has ended here.
  virtual Ended perform(int step) = 0;

  // Compares all that was reported as good with what it should be.
  virtual Prepared check(int step, bool step_failed) = 0;
};

std::unique_ptr<RankTask> make_all_reduce_task(Rank& rank);
std::unique_ptr<RankTask> make_reduce_scatter_task(Rank& rank);
std::unique_ptr<RankTask> make_all_gather_task(Rank& rank);
std::unique_ptr<RankTask> make_all_to_all_task(Rank& rank);  // Even or not.
std::unique_ptr<RankTask> make_message_task(Rank& rank);     // Permutations, incasts and transfers.
std::unique_ptr<RankTask> make_file_task(Rank& rank);        // Durable transfers.

using clients::status_of;

// Says that the step has just ended, with this status.
Ended ended_now(const Status& status);

}  // namespace weft::testbed
