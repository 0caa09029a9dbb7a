#include "daemon/clients/local_group.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/collective/opening.h"

namespace weft::clients {

void LocalGroup::depart(int rank, Departure how, Instant now) {
  present_.erase(rank);
  dependencies_.forget(rank);
  if (how == Departure::kLost) return fail(rank_lost(rank, daemon_.self), now);
  for (const auto& [sequence, entry] : operations_) {
    Status status = check_nobody_left(*entry.operation);
    if (entry.operation->has_part_of(rank)) {
      status = Error{ErrorCode::kAborted,
                     fmt::format("rank {} on {} left its group in the middle of \"{}\"", rank,
                                 daemon_.name(), entry.operation->description())};
    }
    if (!status) return fail(status.error(), now);
  }
  // They would hear when they next ask, but then each of them would tell all the others.
  if (const Status status = check_nobody_waits_elsewhere(); !status) fail(status.error(), now);
  daemon_.host.answer_again_after_departure(id_);
}

Instant LocalGroup::add(const Submit& submit, Finish finish, Part part, Instant now) {
  const Sequence sequence = sequence_of(submit.collective, submit.number);
  if (const auto incarnation = daemon_.host.outcomes().succeeded_for({id_, sequence})) {
    // It succeeded just before the daemon restarted, and this rank had not heard.
    if (part.reply.slot().incarnation == *incarnation) {
      part.reply.conclude({});
      resumed_ended_at_[queue_of(sequence)] = now;
      return kNever;
    }
    fail(rejoined_with_old_id(daemon_.self), now);
  }
  hear_of_failure(now);
  if (failure_) {
    part.reply.conclude(*failure_);
    return kNever;
  }

  // Its rank has left meanwhile, and its next messages say so.
  if (part.receives && part.reply.slot().is_taken_back()) return kNever;

  const Duration timeout = std::chrono::milliseconds(submit.timeout_ms);
  if (!first_timeout_) first_timeout_ = timeout;
  has_mixed_timeouts_ |= timeout != *first_timeout_ || part.reply.slot().timeout_behind_ms != 0;

  Entry& entry = operations_[sequence];
  if (entry.operation == nullptr) {
    entry.operation = std::make_unique<LocalOperation>(submit.collective, *roster_, daemon_.self,
                                                       timeout, static_cast<Weight>(submit.weight));
    entry.finish = finish;
  }
  Status status = entry.operation->add(std::move(part));
  if (status) {
    entry.operation->limit_timeout(timeout);
    entry.operation->note_arrival({id_, sequence}, progress_before(sequence), now);
    status = entry.operation->check_restarts(now);
  }
  if (status && !entry.operation->is_gathered()) status = check_nobody_left(*entry.operation);
  if (!status) {
    fail(status.error(), now);
    return kNever;
  }
  const Instant look_at = now + std::min(entry.operation->timeout(), kGatheringCheckPeriod);
  const Instant again = entry.operation->is_gathered() ? start_from(sequence, now) : look_at;
  watch_waiting_calls(sequence, now);
  return again;
}

// Calls that are not running are timed out by the operations that run before them.
void LocalGroup::watch_waiting_calls(Sequence sequence, Instant now) {
  if (has_mixed_timeouts_) {
    const QueueDeadline calls = deadline_of_queue(sequence, now);
    QueueDeadline lenient;
    if (calls.at() != kNever) {
      lenient.add(calls.last_progress(), timeout_in_transport(calls.timeout()));
    }
    daemon_.host.watch_for_calls({id_, sequence}, lenient, now);
  }
}

// Of those calls in the queue of `sequence` that the transport has not been given.
QueueDeadline LocalGroup::deadline_of_queue(Sequence sequence, Instant now) {
  QueueDeadline deadline;
  for (auto entry = operations_.lower_bound(start_of_queue({id_, sequence}).sequence);
       entry != operations_.end() && queue_of(entry->first) == queue_of(sequence); ++entry) {
    LocalOperation& operation = *entry->second.operation;
    if (!operation.is_running() && operation.puts_off_timeout(now)) operation.note_progress({now});
    deadline.add(operation.last_progress(),
                 operation.is_running() ? Duration::max() : operation.timeout());
    if (const auto& behind = operation.find_call_behind(now)) {
      deadline.add({behind->first_seen_at}, behind->timeout);
    }
  }
  return deadline;
}

// For the ranks of that host which the operation needs, and may lack.
void LocalGroup::search_on(HostId host, Sequence sequence, Instant now) {
  const auto entry = operations_.find(sequence);
  const int member = roster_->member_at(host);
  if (entry == operations_.end() || member == Roster::kNoMember) return;
  const LocalOperation& operation = *entry->second.operation;
  for (const int rank : roster_->ranks_of(member)) {
    const bool is_needed = sequence < kFirstSendSequence || rank == sending_rank(sequence) ||
                           rank == receiving_rank(sequence);
    if (!is_needed || has(rank)) continue;
    daemon_.host.membership().search_for(id_, rank, operation.unreachable_timeout(), now);
  }
}

LastProgress LocalGroup::progress_before(Sequence sequence) const {
  auto earlier = operations_.lower_bound(sequence);
  if (earlier == operations_.begin() || queue_of((--earlier)->first) != queue_of(sequence)) {
    const auto ended = resumed_ended_at_.find(queue_of(sequence));
    return ended != resumed_ended_at_.end() ? LastProgress{ended->second} : LastProgress{};
  }
  return earlier->second.operation->last_progress();
}

Status LocalGroup::check_nobody_left(const LocalOperation& operation) const {
  if (!has_lost_ranks() || operation.is_dormant()) return {};
  for (const int rank : operation.missing_ranks()) {
    if (has_gone(rank)) return left_without_starting(rank, daemon_.self, operation.description());
  }
  return {};
}

Status LocalGroup::check_nobody_waits_elsewhere() const {
  for (const Sequence sequence : daemon_.host.early_opens().awaited_operations(id_)) {
    const std::optional<int> rank = memberships_.find_gone({id_, sequence});
    if (!rank || operations_.contains(sequence) ||
        daemon_.host.outcomes().succeeded_for({id_, sequence})) {
      continue;
    }
    return Error{ErrorCode::kPeerLost,
                 fmt::format("rank {} on {} left its group, or ended, without starting {}", *rank,
                             daemon_.name(),
                             sequence < kFirstSendSequence
                                 ? "a collective that the others are in"
                                 : fmt::format("a receive from rank {}", sending_rank(sequence))),
                 daemon_.self};
  }
  return {};
}

Instant LocalGroup::complete(const Completion& completion, Instant now) {
  const Sequence sequence = completion.id.sequence;
  const auto entry = operations_.find(sequence);
  if (entry == operations_.end()) return kNever;
  if (completion.superseded_by) {
    entry->second.operation->give_up_plan(*completion.superseded_by);
    if (failure_) conclude(entry, *failure_, now);
  } else if (completion.status) {
    entry->second.operation->note_wait_for_hosts(completion.wait_for_peers);
    if (const PendingPlan* plan = entry->second.operation->plan(); plan->growth != nullptr) {
      log_if_changed(*plan->growth);
    }
    conclude(entry, {}, now);
  } else {
    record_failure(name_ranks(completion.status.error()), now);
    conclude(entry, *failure_, now);
  }
  const Instant again = start_from(sequence, now);
  watch_waiting_calls(sequence, now);
  return again;
}

void LocalGroup::restore(const PastSuccesses& past, Instant now) {
  auto entry = operations_.lower_bound(past.first_sequence);
  while (entry != operations_.end() && entry->first <= past.last_sequence) {
    const LocalOperation& operation = *entry->second.operation;
    if (!operation.has_only_parts_of(past.incarnation)) {
      return fail(rejoined_with_old_id(daemon_.self), now);
    }
    entry = operation.is_running() ? std::next(entry) : conclude(entry, {}, now);
  }
  // If that leaves a plan to wait for, the next regular check finds it.
  start_from(past.first_sequence, now);
  watch_waiting_calls(past.first_sequence, now);
}

LocalGroup::Operations::iterator LocalGroup::conclude(Operations::iterator entry,
                                                      const Status& status, Instant now) {
  entry->second.operation->conclude(status);
  entry->second.operation->tell_those_without_room(now);
  const Sequence queue = queue_of(entry->first);
  if (entry->second.operation->is_resumed()) resumed_ended_at_[queue] = now;
  const auto next = operations_.erase(entry);
  if (next != operations_.end() && queue_of(next->first) == queue) {
    next->second.operation->note_progress({now});
  }
  return next;
}

void LocalGroup::fail(const Error& error, Instant now) {
  hear_of_failure(now);
  if (failure_) return;
  daemon_.host.abort(id_, roster_->hosts(), error, now, share_);
  record_failure(error, now);
}

void LocalGroup::withdraw_receives(int rank, const Error& error, Instant now) {
  for (auto entry = operations_.lower_bound(kFirstSendSequence); entry != operations_.end();) {
    const LocalOperation& operation = *entry->second.operation;
    const OperationId id{id_, entry->first};
    if (receiving_rank(id.sequence) != rank || !operation.has_part_of(rank) ||
        daemon_.host.outcomes().succeeded_for(id)) {
      ++entry;
    } else if (!operation.has_send() &&
               (!operation.is_running() || daemon_.host.withdraw(id, error, now))) {
      tell_of_leaving(rank, sending_rank(id.sequence));
      entry = conclude(entry, error, now);
    } else {
      return fail(error, now);
    }
  }
}

// The transport reports a failure only to the operations that it has been given.
void LocalGroup::hear_of_failure(Instant now) {
  if (failure_) return;
  if (const Error* failure = daemon_.host.outcomes().failure_of(id_)) {
    record_failure(name_ranks(*failure), now);
  }
}

std::optional<int> LocalGroup::late_rank_in(Sequence sequence) const {
  const auto entry = operations_.find(sequence);
  if (entry == operations_.end() || entry->second.operation->is_gathered()) return std::nullopt;
  return entry->second.operation->missing_ranks().front();
}

void LocalGroup::note_late_rank(Sequence sequence, int rank, Instant now) {
  const auto entry = operations_.find(sequence);
  if (entry == operations_.end() || rank >= roster_->ranks()) return;
  entry->second.late_ranks[roster_->host_of(rank)] = {rank, now};
}

// The transport knows only hosts. Adds which ranks live on the one that a timeout blames, and which
// of them holds up the first unfinished collective.
Error LocalGroup::name_ranks(Error error) const {
  constexpr size_t kMostNamed = 16;
  if (error.code != ErrorCode::kTimedOut || !error.culprit) return error;
  const HostId host = *error.culprit;
  if (roster_->member_at(host) == Roster::kNoMember) return error;
  const std::span<const int> ranks = roster_->ranks_of(roster_->member_at(host));
  error.message += fmt::format(" ({} has rank {}{})", host_name(host),
                               fmt::join(ranks.first(std::min(ranks.size(), kMostNamed)), ", "),
                               ranks.size() > kMostNamed ? " and more" : "");
  if (operations_.empty() || operations_.begin()->first >= kFirstSendSequence) return error;
  const auto& [sequence, first] = *operations_.begin();
  int late = host == daemon_.self ? late_rank_in(sequence).value_or(-1) : -1;
  if (const auto told = first.late_ranks.find(host);
      told != first.late_ranks.end() && told->second.second > first.operation->last_progress().at) {
    late = told->second.first;
  }
  if (late >= 0) error.message += fmt::format("; rank {} on {} is late", late, host_name(host));
  return error;
}

void LocalGroup::record_failure(const Error& error, Instant now) {
  if (failure_) return;
  failure_ = error;
  // The application has called no roll call, and must recognise its own call in the message.
  if (const auto first = operations_.find(kOpeningSequence + 1);
      error.code == ErrorCode::kTimedOut && first != operations_.end() &&
      awaits_opening(first->first)) {
    failure_->message = fmt::format("\"{}\" could not begin, since the group's ranks never met: {}",
                                    first->second.operation->description(), error.message);
  }
  for (auto entry = operations_.begin(); entry != operations_.end();) {
    const bool is_running = entry->second.operation->is_running();
    entry = is_running ? std::next(entry) : conclude(entry, *failure_, now);
  }
}

GroupTimers::Look LocalGroup::expire(Instant now) {
  hear_of_failure(now);
  if (sweep_.next == 0) sweep_.again_at = kNever;
  size_t looked_at = 0;
  std::optional<Sequence> previous_queue;
  for (auto each = operations_.lower_bound(std::exchange(sweep_.next, 0));
       each != operations_.end(); ++each, ++looked_at) {
    const Sequence queue = queue_of(each->first);
    // A rank that is busy with an earlier operation is not late for this one.
    const bool is_first = std::exchange(previous_queue, queue) != queue;
    if (is_first && looked_at >= GroupTimers::kOperationsPerPass) {
      sweep_.next = start_of_queue({id_, each->first}).sequence;
      return {now, looked_at};
    }
    const Result<Instant> again = look_at(each, is_first, now);
    if (!again) {
      fail(again.error(), now);
      return {kNever, looked_at};
    }
    look_again_by(*again);
  }
  return {sweep_.again_at, looked_at};
}

// Returns when to look again.
Result<Instant> LocalGroup::look_at(Operations::iterator each, bool is_first, Instant now) {
  const Sequence sequence = each->first;
  LocalOperation& operation = *each->second.operation;
  if (is_first) watch_waiting_calls(sequence, now);
  if (operation.is_running()) return kNever;
  if (stays_dormant(each, now)) return now + kGatheringCheckPeriod;
  if (operation.is_gathered()) {
    const Result<Instant> again = try_to_start(each, now);
    // The roll call that it may wait for is in the transport, which times it out.
    const bool waits = again && is_first && !operation.is_running() && !awaits_opening(sequence);
    const Result<Instant> deadline = waits ? watch_wait_to_start(each, now) : again;
    if (!deadline) return deadline.error();
    if (operation.is_running()) watch_waiting_calls(sequence, now);
    return std::min(*again, *deadline);
  }
  if (Status remain = check_nobody_left(operation); !remain) return remain.error();
  const Instant next = is_first ? follow_dependency(sequence, operation, now) : kNever;
  const Instant deadline =
      is_first ? deadline_of_queue(sequence, now).at() + time_for_dependency(sequence)
               : now + operation.timeout();
  if (is_first && deadline <= now) {
    const Error late{
        ErrorCode::kTimedOut,
        fmt::format("rank {} on {} did not start \"{}\" within {:.3g} s of the others there: it "
                    "is stuck, dead, or was never started",
                    fmt::join(operation.missing_ranks(), ", "), daemon_.name(),
                    operation.description(),
                    to_seconds(deadline - operation.last_progress().counted_from()))};
    return daemon_.host.with_first_cause(id_, late);
  }
  if (is_first && now >= operation.last_progress().at + kGatheringCheckPeriod) {
    search_on(daemon_.self, sequence, now);
  }
  return std::min({next, deadline, now + kGatheringCheckPeriod});
}

void LocalGroup::list_gatherings(std::vector<Gathering>& gatherings, Instant now) const {
  for (const auto& [sequence, entry] : operations_) {
    const LocalOperation& operation = *entry.operation;
    if (operation.is_running() || operation.is_dormant() || awaits_opening(sequence)) continue;
    gatherings.push_back({{id_, sequence},
                          operation.description(),
                          now - operation.last_progress().at,
                          operation.missing_ranks()});
  }
}

}  // namespace weft::clients
