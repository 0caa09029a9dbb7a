// How the transport keeps the work for a packet or a timer from growing with the operations that
// wait. Only the first few of each queue are under way. The rest are mere requests, which send
// nothing, have no timer and no slices, and fail when those before them time out.

#include <algorithm>
#include <iterator>

#include "core/transport/transport.h"

namespace weft {
namespace {

constexpr int kMostUnderWay = 16;  // In one queue.

}  // namespace

// Every rank starts a queue's operations in order, so none needs a later one in order to end.
bool Transport::must_queue(const Request& request) const {
  const OperationId& id = request.id;
  if (request.is_on_side_lane || request.is_file()) return false;
  const auto first = operations_.lower_bound(start_of_queue(id));
  const auto end = operations_.lower_bound(id);
  if (first == end) return false;

  const Request* previous = &std::prev(end)->second->request();
  bool is_full = std::ranges::next(first, kMostUnderWay - 1, end) != end;
  if (auto queued = queued_.lower_bound(id);
      queued != queued_.begin() && are_in_one_queue((--queued)->first, id)) {
    is_full = true;
    if (queued->first > previous->id) previous = &queued->second;
  }
  // One with a shorter timeout has to watch it for itself.
  return is_full && request.timeout >= previous->timeout;
}

void Transport::dequeue(Instant now) {
  const auto admit_if_due = [&](const OperationId& from) {
    const auto next = queued_.lower_bound(from);
    if (next == queued_.end() || !are_in_one_queue(next->first, from) || must_queue(next->second)) {
      return false;
    }
    Request request = std::move(queued_.extract(next).mapped());
    // An earlier one has just ended, which is progress.
    request.last_progress = {now};
    if (request.keep_progress) request.keep_progress(now);
    admit(std::move(request), now);
    return true;
  };
  for (const OperationId& ended : std::exchange(ended_, {})) {
    while (admit_if_due(start_of_queue(ended))) continue;
    admit_if_due(ended);
  }
}

void Transport::set_timer(Operation& operation) {
  const Instant at = operation.deadline();
  deadline_ = std::min(deadline_, at);
  if (at == operation.timer_at) return;
  const OperationId& id = operation.request().id;
  timers_.erase({std::exchange(operation.timer_at, at), id});
  if (at != kNever) timers_.emplace(at, id);
}

// No packet moves meanwhile, so however many operations have local work, only a few get a turn.
// Those that have any are always due.
void Transport::share_out_local_work(Instant now) {
  constexpr size_t kMostTurns = 4;
  std::set<OperationId> working;
  for (const auto& [at, id] : timers_) {
    if (at > now) break;
    if (find(id)->has_local_work()) working.insert(id);
  }
  for (size_t turn = 0; turn < std::min(kMostTurns, working.size()); ++turn) {
    const auto next = working.upper_bound(last_to_work_locally_);
    last_to_work_locally_ = next != working.end() ? *next : *working.begin();
    find(last_to_work_locally_)->do_local_work(now);
  }
}

void Transport::expire(Instant now) {
  outbox_.expire(now);
  if (now >= paced_until_) paced_until_ = kNever;
  if (now < deadline_) return;

  const LanePass pass = begin_pass();
  dequeue(now);
  share_out_local_work(now);
  std::set<OperationId> queues;
  for (const auto& [at, id] : timers_) {
    if (at > now) break;
    queues.insert(start_of_queue(id));
  }
  for (const OperationId& first : queues) expire_queue(first, now);

  deadline_ = timers_.empty() ? kNever : timers_.begin()->first;
  if (!ended_.empty()) deadline_ = now;
  announce(now);
}

// All of the queue, since progress is handed down it.
void Transport::expire_queue(const OperationId& first, Instant now) {
  for (auto next = operations_.lower_bound(first);
       next != operations_.end() && are_in_one_queue(next->first, first);) {
    const OperationId id = next->first;
    Operation& operation = *next->second;
    const Status alive = operation.expire(now);
    if (!alive) return abort(id.group, operation.request().hosts, alive.error(), now);
    if (Operation* behind = next_in_queue(id)) behind->progress().follow(operation.progress());
    if (const auto warning = operation.warning_due(now)) warn(operation, *warning);
    feed_if_starved(operation);
    follow_up(operation, now);
    next = operations_.upper_bound(id);
  }
}

}  // namespace weft
