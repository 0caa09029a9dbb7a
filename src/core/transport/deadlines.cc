#include "core/transport/deadlines.h"

#include <algorithm>

#include "core/transport/operation.h"

namespace weft {
namespace {

// No message has the last number of a lap.
bool asks_only_after_rank(const OperationId& id) {
  return id.sequence >= kFirstSendSequence && queue_of(id.sequence + 1) != queue_of(id.sequence);
}

}  // namespace

void Deadlines::look_at_queue_by(const OperationId& id, Instant at) {
  if (Operation* first = operations_.first_in_queue(id);
      first != nullptr && !first->request().is_on_side_lane) {
    first->watch().look_by(at);
    first->wake_by(at);
    timers_.set(*first);
  }
}

void Deadlines::watch_for_calls(const OperationId& in_queue, const QueueDeadline& calls,
                                Instant now) {
  Operation* first = operations_.first_in_queue(in_queue);
  if (first != nullptr && calls.at() < std::exchange(first->watch().calls_behind, calls).at()) {
    look_at_queue_by(in_queue, now);
  }
}

void Deadlines::expire(Instant now) {
  const std::vector<OperationId> due = timers_.due_in_this_pass(now);
  share_out_local_work(due, now);
  std::set<OperationId> queues;
  for (const OperationId& id : due) queues.insert(start_of_queue(id));
  for (const OperationId& queue : queues) {
    if (!must_wait_for_lanes(queue, now)) expire_queue(queue, now);
  }
}

// No packet moves meanwhile, so however many operations have local work, only a few get a turn.
// Those that have any are always due.
void Deadlines::share_out_local_work(const std::vector<OperationId>& due, Instant now) {
  constexpr size_t kMostTurns = 4;
  std::set<OperationId> working;
  for (const OperationId& id : due) {
    if (operations_.find(id)->has_local_work()) working.insert(id);
  }
  for (size_t turn = 0; turn < std::min(kMostTurns, working.size()); ++turn) {
    const auto next = working.upper_bound(last_to_work_locally_);
    last_to_work_locally_ = next != working.end() ? *next : *working.begin();
    operations_.find(last_to_work_locally_)->do_local_work(now);
  }
}

// A look at a queue's timeout needs to know how its slices stand now, so it waits until the side
// lanes have said.
bool Deadlines::must_wait_for_lanes(const OperationId& queue, Instant now) {
  SideLanes& lanes = context_.side_lanes;
  if (lanes.empty()) return false;
  const auto for_each_in_queue = [this, queue](const auto& action) {
    for (Operation* each = operations_.first_in_queue(queue); each != nullptr;
         each = operations_.next_in_queue(each->request().id)) {
      action(*each);
    }
  };
  if (!waiting_for_lanes_.contains(queue)) {
    Operation* const first = operations_.first_in_queue(queue);
    if (first == nullptr || now < first->watch().next_look()) return false;
    bool has_asked = false;
    for_each_in_queue([&](Operation& each) { has_asked |= each.ask_slices_for_status(now); });
    if (!has_asked || lanes.have_answered(lanes.questions())) return false;
    waiting_for_lanes_.insert(queue);
    lanes.when_answered(now, [this, queue, for_each_in_queue](Instant then) {
      waiting_for_lanes_.erase(queue);
      for_each_in_queue([this](const Operation& each) { timers_.resume(each); });
      expire_queue(queue, then);
    });
  }
  for_each_in_queue([&](Operation& each) { timers_.suspend(each, now); });
  return true;
}

// All of the queue, since progress is handed down it.
void Deadlines::expire_queue(const OperationId& queue, Instant now) {
  bool is_first = true;  // Its progress counts for those behind it.
  for (Operation* next = operations_.first_in_queue(queue); next != nullptr;) {
    Operation& operation = *next;
    const OperationId id = operation.request().id;
    operation.expire(now);
    const Status alive = is_first ? watch_queue(operation, now) : Status();
    if (!alive) return lifecycle_.abort_group_of(operation, alive.error(), now);
    if (Operation* behind = operations_.next_in_queue(id)) {
      behind->progress().follow(operation.progress());
    }
    feed_if_starved(operation);
    if (std::exchange(is_first, false)) {
      operation.hurry_opens(now);
      look_at_queue_by(id, operation.watch().next_look());
    }
    lifecycle_.follow_up(operation, now);
    next = operations_.next_in_queue(id);
  }
}

Status Deadlines::watch_queue(Operation& first, Instant now) {
  if (first.request().is_on_side_lane || now < first.watch().next_look()) return {};
  const OperationId id = first.request().id;
  QueueDeadline deadline;
  for (Operation* each = &first; each != nullptr;
       each = operations_.next_in_queue(each->request().id)) {
    each->gather_progress(now);
    deadline.add(each->progress().last(), each->timeout());
  }
  operations_.for_each_queued_behind(id, [&](Request& request) {
    if (request.requesters != nullptr && request.requesters->puts_off_timeout(now)) {
      request.last_progress->restarted_at = now;
    }
    deadline.add(*request.last_progress, request.timeout);
  });
  const QueueDeadline& calls = first.watch().calls_behind;
  deadline.add(calls.last_progress(), calls.timeout());
  return first.watch().look(first, deadline, now);
}

void Deadlines::receive_warning(const StallWarning& warning, HostId witness, Instant now) {
  const auto news = news_.find(warning.group);
  if (news != news_.end() && warning.suspect.host < context_.settings.shape.hosts()) {
    std::erase_if(news->second.warnings, [&](const auto& each) {
      return each.second.witness == witness &&
             each.second.suspect.symptom == warning.suspect.symptom;
    });
    news->second.warnings[warning.suspect.host] = {warning.suspect, witness, now};
  }
}

Error Deadlines::with_first_cause(GroupId group, Error timeout) const {
  for (Operation* operation : operations_.all_of(group)) {
    const bool is_watched = operations_.first_in_queue(operation->request().id) == operation;
    if (is_watched && operation->watch().blame_unreachable_host(timeout)) break;
  }
  return timeout;
}

// With no operation up to the one asked about, this host's ranks are late, and that is what a
// timeout is for, unless they wait for room or for another queue.
void Deadlines::receive_query(const ProgressQuery& query, HostId asker, Instant now) {
  using enum ProgressReport::Standing;
  if (asker == context_.self) {
    return context_.liveness.note_answer(asker, std::min(query.sent_at, now));
  }
  const OperationId asked{query.group, query.sequence};
  const auto reply = [&](ProgressReport::Standing standing, Instant advanced_at, UserId user) {
    ProgressReport report{asked.group, asked.sequence, advanced_at, standing, query.sent_at};
    if (context_.ranks != nullptr) report.late_rank = context_.ranks->late_rank_in(asked);
    egress_.send(report.to_packet(), {asker, asked, user});
  };
  if (operations_.outcomes.succeeded_for(asked)) return reply(kSucceeded, {}, kOperator);
  if (const Error* failure = operations_.outcomes.failure_of(asked.group)) {
    egress_.send(Abort{asked.group, *failure}.to_packet(), {asker, OperationId{asked.group}});
    // The failure names only the first loss, and the asker's ranks may be forming another group.
    if (asks_only_after_rank(asked)) departures_.report(asked, asker);
    return;
  }
  if (departures_.report(asked, asker)) return;
  if (operations_.find(asked) == nullptr) operations_.early_opens.note_query(asked, asker);
  Operation* const first = operations_.first_in_queue(asked);
  if (first == nullptr || first->request().id > asked) {
    // Like any answer it is dated too early, so hosts that wait in a circle still time out.
    if (const auto wait =
            context_.ranks != nullptr ? context_.ranks->wait_for_room(asked, now) : std::nullopt) {
      return reply(kWaiting, query.sent_at + (wait->advanced_at - now), wait->user);
    }
    if (const auto dependency =
            context_.ranks != nullptr ? context_.ranks->dependency_of(asked) : std::nullopt;
        dependency && operations_.find(*dependency) != nullptr) {
      return answer_from_queue(*dependency, query, asker, now);
    }
    // Ranks that are further on in this very queue will never come back to the call.
    if (first != nullptr && !plans_.is_changing(asked)) {
      return reply(kAbsent, {}, kOperator);
    }
    const auto news = news_.find(asked.group);
    if (news != news_.end()) news->second.kept_waiting[asker] = now;
    return reply(news != news_.end() ? kBusy : kAbsent, {}, kOperator);
  }
  if (first->request().id == asked) feed_if_asked_after(*first, now);
  if (Operation* operation = operations_.find(asked)) {
    // The asker has the operation now, and its timeout may be shorter than the pause between opens.
    if (operation->reopen_to(asker, now)) {
      operation->tell_slices(SliceCommand::Kind::kReopen, now, asker);
    }
    if (operation->has_started()) plans_.tell_of_plan(operation->request(), asker);
  }
  answer_from_queue(asked, query, asker, now);
}

// Of the queue's operations up to `last`, that which advanced last answers.
void Deadlines::answer_from_queue(const OperationId& last, const ProgressQuery& query, HostId asker,
                                  Instant now) {
  Operation* latest = operations_.first_in_queue(last);
  if (latest->watch().keep_pace_with(query.timeout, now)) look_at_queue_by(last, now);
  for (Operation* next = latest; next != nullptr && next->request().id <= last;
       next = operations_.next_in_queue(next->request().id)) {
    if (next->progress().anywhere() > latest->progress().anywhere()) latest = next;
  }
  latest->progress().add_asker(asker, query, now);
  latest->report_progress(now);
}

void Deadlines::receive_report(const ProgressReport& report, HostId peer, Instant now) {
  using enum ProgressReport::Standing;
  const OperationId id{report.group, report.sequence};
  if (report.departed_rank) {
    return departures_.receive(id, *report.departed_rank, peer, now);
  }
  context_.liveness.note_answer(peer, std::min(report.asked_at, now));
  Operation* const found = operations_.find(id);
  if (found == nullptr) return;
  Operation& operation = *found;
  if (report.asked_at <= now) operation.watch().note_answer(peer, report);
  if (report.late_rank && context_.ranks != nullptr) {
    context_.ranks->note_late_rank(id, *report.late_rank, std::min(report.asked_at, now));
  }
  if (report.standing == kWaiting) {
    operation.progress().hear(std::min(report.advanced_at, now));
    operation.report_progress(now);
  } else if (report.standing == kSucceeded) {
    // Its success says that all it sent was saved. If a slice still lacks some after that, it went
    // to other ranks, or another call.
    operation.ask_slices_for_status(now);
    operation.when_slices_have_answered(now, [this, &operation, peer](Instant then) {
      if (!operation.awaited_peers()[peer].owes_data) return;
      lifecycle_.abort_group_of(operation,
                                finished_without(peer, context_.self, operation.request()), then);
    });
  }
}

// A starved operation sends a packet out of turn, and beyond its share of the receiver's link. Only
// the first of a queue does: its progress counts for those behind it, and a thousand of them would
// otherwise take the link whatever their weight.
void Deadlines::feed_if_starved(Operation& operation) {
  if (!operation.take_starvation()) return;
  if (operations_.first_in_queue(operation.request().id) != &operation) return;
  operation.skip_waits();
  egress_.turns().put_first(operation, operation.request());
  egress_.turns().wake(operation);
}

void Deadlines::feed_if_asked_after(Operation& operation, Instant now) {
  if (!operation.note_query(now)) return;
  feed_if_starved(operation);
  operation.tell_slices(SliceCommand::Kind::kFeed, now);
}

}  // namespace weft
