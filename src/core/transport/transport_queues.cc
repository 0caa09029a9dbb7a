// How the transport keeps the work for a packet or a timer from growing with the operations that
// wait. Only the first few of each queue are under way. The rest are mere requests, which send
// nothing and have no slices. They learn of progress, and of whom to name in a timeout, from those
// before them.

#include <algorithm>
#include <iterator>

#include "core/transport/transport.h"

namespace weft {
namespace {

constexpr int kMostUnderWay = 16;  // In one queue.

// An operation asks after progress as often as its own timeout needs. That will do for a request
// behind it whose timeout is at least this share of its own, and any other has to start out of
// turn. So each that does has a much shorter timeout than the last, and there can be only a few.
constexpr double kShortestTimeoutWatched = 0.75;

bool can_watch(Duration watchers_timeout, Duration timeout) {
  return timeout >= scaled(watchers_timeout, kShortestTimeoutWatched);
}

// Nobody is told when a hold ends, so a request has to look. Not one whose watcher times out first.
Instant next_look_at_hold(const Request& request, Duration watchers_timeout, Instant now) {
  constexpr Duration kBetweenLooks = 1s;
  const bool matters = request.id.sequence >= kFirstSendSequence && request.requesters != nullptr &&
                       request.timeout < watchers_timeout;
  return matters ? now + kBetweenLooks : kNever;
}

}  // namespace

Transport::Ahead Transport::ahead_of(const OperationId& id) const {
  Ahead ahead;
  for (auto next = operations_.lower_bound(start_of_queue(id));
       next != operations_.end() && next->first < id; ++next) {
    Operation& operation = *next->second;
    ++ahead.under_way;
    ahead.idle_since = std::max(ahead.idle_since, operation.progress().idle_since());
    if (ahead.watcher == nullptr || operation.request().timeout < ahead.shortest_timeout) {
      ahead.watcher = &operation;
      ahead.shortest_timeout = operation.request().timeout;
    }
  }
  return ahead;
}

// Every rank starts a queue's operations in order, so none needs a later one in order to end.
bool Transport::must_queue(const Request& request) const {
  if (request.is_on_side_lane || request.is_file()) return false;
  const Ahead ahead = ahead_of(request.id);
  const bool is_full = ahead.under_way >= kMostUnderWay || queued_.has_any_before(request.id);
  return is_full && ahead.watcher != nullptr && can_watch(ahead.shortest_timeout, request.timeout);
}

void Transport::enqueue(Request request, Instant now) {
  if (!request.last_progress) request.last_progress = {now};
  const Instant timer_at =
      std::min(now + request.timeout,
               next_look_at_hold(request, ahead_of(request.id).shortest_timeout, now));
  queued_.add(std::move(request), timer_at);
  deadline_ = std::min(deadline_, timer_at);
}

// An earlier one has just ended, which is progress.
void Transport::admit_queued(const OperationId& id, Instant now) {
  Request request = queued_.take(id);
  request.last_progress = {now};
  if (request.keep_progress) request.keep_progress(now);
  admit(std::move(request), now);
}

void Transport::dequeue(Instant now) {
  for (const auto& [ended, timeout] : std::exchange(ended_, {})) {
    const Request* first = queued_.first_from(start_of_queue(ended));
    for (; first != nullptr && !must_queue(*first);
         first = queued_.first_from(start_of_queue(ended))) {
      admit_queued(first->id, now);
    }
    // Mostly another takes over all that the ended one has watched, and knows of its end.
    const bool is_replaced =
        first == nullptr || (first->id > ended && ahead_of(first->id).shortest_timeout <= timeout);
    if (!is_replaced) find_watchers_behind(ended, timeout, now);
  }
}

void Transport::find_watchers_behind(const OperationId& ended, Duration timeout, Instant now) {
  for (Request* next = queued_.first_from(ended); next != nullptr;) {
    const OperationId id = next->id;
    next->last_progress = {now};
    if (!must_queue(*next)) {
      const bool watches_the_rest = next->timeout <= timeout;
      admit_queued(id, now);
      if (watches_the_rest) return;
    }
    if (id == end_of_queue(id)) return;
    next = queued_.first_from({id.group, id.sequence + 1});
  }
}

void Transport::expire_queued(Instant now) {
  while (Request* request = queued_.due(now)) {
    const Ahead ahead = ahead_of(request->id);
    // With nothing ahead, those before it are being planned anew, and will be back at once.
    if (ahead.watcher == nullptr) {
      queued_.set_timer(request->id, now + request->timeout);
      continue;
    }
    LastProgress& own = *request->last_progress;
    if (request->requesters != nullptr && request->requesters->puts_off_timeout(now)) {
      own.restarted_at = now;
    }
    const Instant idle_since = std::max({ahead.idle_since, own.at, own.restarted_at});
    const Instant give_up_at = idle_since + ahead.watcher->misdating() + request->timeout;
    if (now < give_up_at) {
      const Instant look_at = next_look_at_hold(*request, ahead.shortest_timeout, now);
      queued_.set_timer(request->id, std::min(give_up_at, look_at));
    } else {
      const Request& watched = ahead.watcher->request();
      abort(watched.id.group, watched.hosts, ahead.watcher->give_up(now), now);
    }
  }
}

// The last one before the call watches, since progress is handed down the queue.
void Transport::watch_for_call(const OperationId& call, Duration timeout, const LastProgress& last,
                               Instant now) {
  const auto end = operations_.upper_bound(end_of_queue(call));
  for (auto each = operations_.lower_bound(start_of_queue(call)); each != end; ++each) {
    const auto next = std::next(each);
    const bool watches = each->first < call && (next == end || call < next->first);
    Operation& operation = *each->second;
    if (operation.watch_for_call_behind(watches ? timeout : Duration::max(), last, now)) {
      set_timer(operation);
    }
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
  for (Egress& port : ports_) {
    if (now >= port.paced_until) port.paced_until = kNever;
  }
  if (now < deadline_) return;

  const LanePass pass = begin_pass();
  review_plans(now);
  dequeue(now);
  share_out_local_work(now);
  std::set<OperationId> queues;
  for (const auto& [at, id] : timers_) {
    if (at > now) break;
    queues.insert(start_of_queue(id));
  }
  for (const OperationId& first : queues) expire_queue(first, now);
  expire_queued(now);

  deadline_ = std::min(
      {timers_.empty() ? kNever : timers_.begin()->first, queued_.deadline(), review_plans_at_});
  if (!ended_.empty()) deadline_ = now;
  announce(now);
}

// All of the queue, since progress is handed down it.
void Transport::expire_queue(const OperationId& first, Instant now) {
  bool is_first = true;  // Its progress counts for those behind it.
  for (auto next = operations_.lower_bound(first);
       next != operations_.end() && are_in_one_queue(next->first, first);) {
    const OperationId id = next->first;
    Operation& operation = *next->second;
    const Status alive = operation.expire(now);
    if (!alive) return abort(id.group, operation.request().hosts, alive.error(), now);
    if (Operation* behind = next_in_queue(id)) behind->progress().follow(operation.progress());
    if (const auto warning = operation.warning_due(now)) warn(operation, *warning);
    if (const auto warning = operation.echo_due(now)) {
      send(StallWarning{id.group, warning->culprit, warning->symptom}.to_packet(), warning->witness,
           OperationId{id.group});
    }
    if (const auto lost = operation.news_of_loss_due(now)) tell_of_loss(operation.request(), *lost);
    feed_if_starved(operation);
    if (std::exchange(is_first, false)) operation.hurry_opens(now);
    follow_up(operation, now);
    next = operations_.upper_bound(id);
  }
}

}  // namespace weft
