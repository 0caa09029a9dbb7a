#include "core/transport/timers.h"

#include "core/transport/operation.h"

namespace weft {

void Timers::set(Operation& operation) {
  const Instant at = operation.deadline();
  deadline_ = std::min(deadline_, at);
  if (at == operation.timer_at) return;
  const OperationId& id = operation.request().id;
  timers_.erase({std::exchange(operation.timer_at, at), id});
  if (at != kNever) timers_.emplace(at, id);
}

void Timers::cancel(const Operation& operation) {
  timers_.erase({operation.timer_at, operation.request().id});
}

void Timers::suspend(Operation& operation, Instant now) {
  cancel(operation);
  if (operation.timer_at <= now && operation.overdue_since < operation.timer_at) {
    operation.overdue_since = now;
  }
}

void Timers::resume(const Operation& operation) {
  if (operation.timer_at != kNever) timers_.emplace(operation.timer_at, operation.request().id);
  wake_by(operation.timer_at);
}

std::vector<OperationId> Timers::due_in_this_pass(Instant now) {
  if (operations_.by_id().size() > Crowd::kFew || !overdue_.empty()) {
    return take_turns_of_crowd(now);
  }
  std::vector<OperationId> due;
  for (const auto& [at, id] : timers_) {
    if (at > now) break;
    due.push_back(id);
  }
  return due;
}

// No packet moves during a pass, and a driver sends only some dozens between two. So of a crowd it
// serves fewer than that. A crowd can then be seconds behind, which must delay nobody else.
std::vector<OperationId> Timers::take_turns_of_crowd(Instant now) {
  constexpr size_t kMostServed = 16;
  constexpr int kMostSorted = 1024;
  for (int left = kMostSorted; left > 0 && !timers_.empty() && timers_.begin()->first <= now;
       --left) {
    const Timer timer = timers_.extract(timers_.begin()).value();
    Operation& operation = *operations_.find(timer.second);
    operation.overdue_since = now;
    overdue_.push(operation.request().user, operation.request().client, timer.second.group, timer);
  }
  std::vector<OperationId> due;
  for (int left = kMostSorted; left > 0 && !overdue_.empty() && due.size() < kMostServed; --left) {
    const auto [at, id] = overdue_.pop();
    const Operation* operation = operations_.find(id);
    if (operation != nullptr && operation->timer_at == at && timers_.emplace(at, id).second) {
      due.push_back(id);
    }
  }
  return due;
}

void Timers::end_pass(Instant now) {
  deadline_ = timers_.empty() ? kNever : timers_.begin()->first;
  if (!overdue_.empty()) deadline_ = now;
}

}  // namespace weft
