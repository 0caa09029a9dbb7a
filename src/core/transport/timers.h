#pragma once

#include <set>
#include <utility>
#include <vector>

#include "core/base/fair_queue.h"
#include "core/transport/operation_table.h"

namespace weft {

// The next deadline of each of a lane's operations, and whose turn it is when many are due.
class Timers {
 public:
  explicit Timers(const OperationTable& operations) : operations_(operations) {}

  // Files the operation under its present deadline.
  void set(Operation& operation);
  void cancel(const Operation& operation);

  // For an operation that cannot be served yet. The wait does not count as a stop of the daemon.
  void suspend(Operation& operation, Instant now);
  void resume(const Operation& operation);

  // When the transport must next make a pass. It may be too early, but never too late.
  Instant deadline() const { return deadline_; }
  void wake_by(Instant at) { deadline_ = std::min(deadline_, at); }

  std::vector<OperationId> due_in_this_pass(Instant now);

  // Forgets every wake_by().
  void end_pass(Instant now);

 private:
  using Timer = std::pair<Instant, OperationId>;

  std::vector<OperationId> take_turns_of_crowd(Instant now);

  const OperationTable& operations_;
  std::set<Timer> timers_;
  // Taken from those, by user, client and group. Some may since have been set anew.
  FairQueue<Timer, UserId, uint64_t, GroupId> overdue_;
  Instant deadline_ = kNever;
};

}  // namespace weft
