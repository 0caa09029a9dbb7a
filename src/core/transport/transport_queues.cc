// How the transport keeps the work for a packet or a timer from growing with the operations that
// wait. Only the first few of each queue are under way. The rest are mere requests, which send
// nothing and have no slices. A queue has one timeout, which its first operation watches.

#include <algorithm>
#include <iterator>

#include "core/transport/transport.h"

namespace weft {
namespace {

constexpr int kMostUnderWay = 16;  // In one queue.

}  // namespace

Operation* Transport::first_in_queue(const OperationId& id) const {
  const auto first = operations_.lower_bound(start_of_queue(id));
  const bool exists = first != operations_.end() && are_in_one_queue(id, first->first);
  return exists ? first->second.get() : nullptr;
}

// Every rank starts a queue's operations in order, so none needs a later one in order to end.
bool Transport::must_queue(const Request& request) const {
  if (request.is_on_side_lane || request.is_file()) return false;
  const OperationId start = start_of_queue(request.id);
  return queued_.lower_bound(start) != queued_.lower_bound(request.id) ||
         std::distance(operations_.lower_bound(start), operations_.lower_bound(request.id)) >=
             kMostUnderWay;
}

void Transport::dequeue(Instant now) {
  for (const OperationId& ended : std::exchange(ended_, {})) {
    const bool is_watched = first_in_queue(ended) != nullptr;
    for (auto next = queued_.lower_bound(start_of_queue(ended));
         next != queued_.end() && are_in_one_queue(next->first, ended) && !must_queue(next->second);
         next = queued_.lower_bound(start_of_queue(ended))) {
      Request request = std::move(queued_.extract(next).mapped());
      request.last_progress = {now};
      if (request.keep_progress) request.keep_progress(now);
      admit(std::move(request), now);
    }
    if (!is_watched) look_at_queue_by(ended, now);
  }
}

void Transport::look_at_queue_by(const OperationId& id, Instant at) {
  if (Operation* first = first_in_queue(id);
      first != nullptr && !first->request().is_on_side_lane) {
    first->watch().look_by(at);
    first->wake_by(at);
    set_timer(*first);
  }
}

void Transport::watch_for_calls(const OperationId& in_queue, const QueueDeadline& calls,
                                Instant now) {
  Operation* first = first_in_queue(in_queue);
  if (first != nullptr && calls.at() < std::exchange(first->watch().calls_behind, calls).at()) {
    look_at_queue_by(in_queue, now);
  }
}

Status Transport::watch_queue(Operation& first, Instant now) {
  if (first.request().is_on_side_lane || now < first.watch().next_look()) return {};
  const OperationId id = first.request().id;
  QueueDeadline deadline;
  for (Operation* each = &first; each != nullptr; each = next_in_queue(each->request().id)) {
    each->gather_progress(now);
    deadline.add(each->progress().last(), each->timeout());
  }
  for (auto each = queued_.lower_bound(id);
       each != queued_.end() && are_in_one_queue(each->first, id); ++each) {
    Request& request = each->second;
    if (request.requesters != nullptr && request.requesters->puts_off_timeout(now)) {
      request.last_progress->restarted_at = now;
    }
    deadline.add(*request.last_progress, request.timeout);
  }
  const QueueDeadline& behind = first.watch().calls_behind;
  deadline.add(behind.last_progress(), behind.timeout());
  return first.watch().look(first, deadline, now);
}

void Transport::set_timer(Operation& operation) {
  const Instant at = operation.deadline();
  deadline_ = std::min(deadline_, at);
  if (at == operation.timer_at) return;
  const OperationId& id = operation.request().id;
  timers_.erase({std::exchange(operation.timer_at, at), id});
  if (at != kNever) timers_.emplace(at, id);
}

std::vector<OperationId> Transport::due_in_this_pass(Instant now) {
  if (operations_.size() > Crowd::kFew || !overdue_.empty()) return take_turns_of_crowd(now);
  std::vector<OperationId> due;
  for (const auto& [at, id] : timers_) {
    if (at > now) break;
    due.push_back(id);
  }
  return due;
}

// No packet moves during a pass, and a driver sends only some dozens between two. So of a crowd it
// serves fewer than that. A crowd can then be seconds behind, which must delay nobody else.
std::vector<OperationId> Transport::take_turns_of_crowd(Instant now) {
  constexpr size_t kMostServed = 16;
  constexpr int kMostSorted = 1024;
  for (int left = kMostSorted; left > 0 && !timers_.empty() && timers_.begin()->first <= now;
       --left) {
    const Timer timer = timers_.extract(timers_.begin()).value();
    Operation& operation = *find(timer.second);
    operation.overdue_since = now;
    overdue_.push(operation.request().user, operation.request().client, timer.second.group, timer);
  }
  std::vector<OperationId> due;
  for (int left = kMostSorted; left > 0 && !overdue_.empty() && due.size() < kMostServed; --left) {
    const auto [at, id] = overdue_.pop();
    const Operation* operation = find(id);
    if (operation != nullptr && operation->timer_at == at && timers_.emplace(at, id).second) {
      due.push_back(id);
    }
  }
  return due;
}

// No packet moves meanwhile, so however many operations have local work, only a few get a turn.
// Those that have any are always due.
void Transport::share_out_local_work(const std::vector<OperationId>& due, Instant now) {
  constexpr size_t kMostTurns = 4;
  std::set<OperationId> working;
  for (const OperationId& id : due) {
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
  for (Packet& check : context_.silence_checks.take_due(now)) outbox_.push(std::move(check));
  for (Egress& port : ports_) {
    if (now >= port.paced_until) port.paced_until = kNever;
  }
  if (now < deadline_) return;

  const LanePass pass = begin_pass();
  review_plans(now);
  dequeue(now);
  const std::vector<OperationId> due = due_in_this_pass(now);
  share_out_local_work(due, now);
  std::set<OperationId> queues;
  for (const OperationId& id : due) queues.insert(start_of_queue(id));
  for (const OperationId& first : queues) expire_queue(first, now);

  deadline_ = std::min(timers_.empty() ? kNever : timers_.begin()->first, review_plans_at_);
  if (!ended_.empty() || !overdue_.empty()) deadline_ = now;
  announce(now);
}

// All of the queue, since progress is handed down it.
void Transport::expire_queue(const OperationId& first, Instant now) {
  bool is_first = true;  // Its progress counts for those behind it.
  for (auto next = operations_.lower_bound(first);
       next != operations_.end() && are_in_one_queue(next->first, first);) {
    const OperationId id = next->first;
    Operation& operation = *next->second;
    operation.expire(now);
    const Status alive = is_first ? watch_queue(operation, now) : Status();
    if (!alive) return abort(id.group, operation.request().hosts, alive.error(), now);
    if (Operation* behind = next_in_queue(id)) behind->progress().follow(operation.progress());
    feed_if_starved(operation);
    if (std::exchange(is_first, false)) {
      operation.hurry_opens(now);
      look_at_queue_by(id, operation.watch().next_look());
    }
    follow_up(operation, now);
    next = operations_.upper_bound(id);
  }
}

}  // namespace weft
