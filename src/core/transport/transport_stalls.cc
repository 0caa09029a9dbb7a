// What the transport does about operations that do not advance: it answers progress queries, hears
// warnings of who holds a group up, and lets a starved operation send out of turn.

#include <algorithm>

#include "core/transport/transport.h"

namespace weft {
namespace {

// No message has the last number of a lap.
bool asks_only_after_rank(const OperationId& id) {
  return id.sequence >= kFirstSendSequence && queue_of(id.sequence + 1) != queue_of(id.sequence);
}

}  // namespace

void Transport::receive_warning(const StallWarning& warning, HostId witness, Instant now) {
  const auto news = news_.find(warning.group);
  if (news != news_.end() && warning.suspect.host < context_.settings.shape.hosts()) {
    std::erase_if(news->second.warnings, [&](const auto& each) {
      return each.second.witness == witness &&
             each.second.suspect.symptom == warning.suspect.symptom;
    });
    news->second.warnings[warning.suspect.host] = {warning.suspect, witness, now};
  }
}

Error Transport::with_first_cause(GroupId group, Error timeout) const {
  for (Operation* operation : operations_of(group)) {
    const bool is_watched = first_in_queue(operation->request().id) == operation;
    if (is_watched && operation->watch().blame_unreachable_host(timeout)) break;
  }
  return timeout;
}

// With no operation up to the one asked about, this host's ranks are late, and that is what a
// timeout is for, unless they wait for room or for another queue.
void Transport::receive_query(const ProgressQuery& query, HostId asker, Instant now) {
  using enum ProgressReport::Standing;
  if (asker == context_.self) {
    return context_.liveness.note_answer(asker, std::min(query.sent_at, now));
  }
  const OperationId asked{query.group, query.sequence};
  const auto reply = [&](ProgressReport::Standing standing, Instant advanced_at, UserId user) {
    ProgressReport report{asked.group, asked.sequence, advanced_at, standing, query.sent_at};
    if (ranks_ != nullptr) report.late_rank = ranks_->late_rank_in(asked);
    send(report.to_packet(), {asker, asked, user});
  };
  if (outcomes_.succeeded_for(asked)) return reply(kSucceeded, {}, kOperator);
  if (const Error* failure = outcomes_.failure_of(asked.group)) {
    send(Abort{asked.group, *failure}.to_packet(), {asker, OperationId{asked.group}});
    // The failure names only the first loss, and the asker's ranks may be forming another group.
    if (asks_only_after_rank(asked)) report_departure(asked, asker);
    return;
  }
  if (report_departure(asked, asker)) return;
  if (!operations_.contains(asked)) early_opens_.note_query(asked, asker);
  const LanePass pass = begin_pass();
  const auto first = operations_.lower_bound(start_of_queue(asked));
  if (first == operations_.end() || first->first > asked) {
    // Like any answer it is dated too early, so hosts that wait in a circle still time out.
    if (const auto wait = ranks_ != nullptr ? ranks_->wait_for_room(asked, now) : std::nullopt) {
      return reply(kWaiting, query.sent_at + (wait->advanced_at - now), wait->user);
    }
    if (const auto dependency = ranks_ != nullptr ? ranks_->dependency_of(asked) : std::nullopt;
        dependency && operations_.contains(*dependency)) {
      return answer_from_queue(*dependency, query, asker, now);
    }
    // Ranks that are further on in this very queue will never come back to the call.
    if (first != operations_.end() && are_in_one_queue(asked, first->first) &&
        !superseded_.contains(asked)) {
      return reply(kAbsent, {}, kOperator);
    }
    const auto news = news_.find(asked.group);
    if (news != news_.end()) news->second.kept_waiting[asker] = now;
    return reply(news != news_.end() ? kBusy : kAbsent, {}, kOperator);
  }
  if (first->first == asked) feed_if_asked_after(*first->second, now);
  if (Operation* operation = find(asked)) {
    reopen_if_asked_after(*operation, asker, now);
    if (operation->has_started()) tell_of_plan(operation->request(), asker);
  }
  answer_from_queue(asked, query, asker, now);
}

// Of the queue's operations up to `last`, that which advanced last answers.
void Transport::answer_from_queue(const OperationId& last, const ProgressQuery& query, HostId asker,
                                  Instant now) {
  const auto first = operations_.lower_bound(start_of_queue(last));
  if (first->second->watch().keep_pace_with(query.timeout, now)) look_at_queue_by(last, now);
  Operation* latest = first->second.get();
  for (auto next = first; next != operations_.end() && next->first <= last; ++next) {
    if (next->second->progress().anywhere() > latest->progress().anywhere()) {
      latest = next->second.get();
    }
  }
  latest->progress().add_asker(asker, query, now);
  latest->report_progress(now);
}

void Transport::receive_report(const ProgressReport& report, HostId peer, Instant now) {
  using enum ProgressReport::Standing;
  if (report.departed_rank) {
    return receive_departure({report.group, report.sequence}, *report.departed_rank, peer, now);
  }
  context_.liveness.note_answer(peer, std::min(report.asked_at, now));
  const auto found = operations_.find({report.group, report.sequence});
  if (found == operations_.end()) return;
  Operation& operation = *found->second;
  if (report.asked_at <= now) operation.watch().note_answer(peer, report);
  if (report.late_rank && ranks_ != nullptr) {
    ranks_->note_late_rank(found->first, *report.late_rank, std::min(report.asked_at, now));
  }
  if (report.standing == kWaiting) {
    operation.progress().hear(std::min(report.advanced_at, now));
    operation.report_progress(now);
  } else if (report.standing == kSucceeded && operation.awaited_peers()[peer].owes_data) {
    // Its success says that all it sent was saved. So that went to other ranks, or another call.
    const Request& request = operation.request();
    abort(report.group, request.hosts, finished_without(peer, context_.self, request), now);
  }
}

// A starved operation sends a packet out of turn, and beyond its share of the receiver's link. Only
// the first of a queue does: its progress counts for those behind it, and a thousand of them would
// otherwise take the link whatever their weight.
void Transport::feed_if_starved(Operation& operation) {
  if (!operation.take_starvation()) return;
  const OperationId& id = operation.request().id;
  const auto found = operations_.find(id);
  if (found != operations_.begin() && are_in_one_queue(std::prev(found)->first, id)) return;
  operation.skip_waits();
  turns_.put_first(operation, operation.request());
  turns_.wake(operation);
}

// The asker has the operation now, and its timeout may be shorter than the pause between opens.
void Transport::reopen_if_asked_after(Operation& operation, HostId asker, Instant now) {
  if (!operation.reopen_to(asker, now)) return;
  for_each_side_slice(operation, now, [asker](Transport&, Operation& slice, Instant then) {
    slice.reopen_to(asker, then);
  });
}

void Transport::feed_if_asked_after(Operation& operation, Instant now) {
  if (!operation.note_query(now)) return;
  feed_if_starved(operation);
  for_each_side_slice(operation, now, &Transport::feed_if_asked_after);
}

}  // namespace weft
