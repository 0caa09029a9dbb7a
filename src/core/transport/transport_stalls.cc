// What the transport does about operations that do not advance: it answers progress queries, passes
// on warnings of who holds a group up, and lets a starved operation send out of turn.

#include <algorithm>

#include "core/transport/transport.h"

namespace weft {

void Transport::receive_warning(const StallWarning& warning, HostId witness, Instant now) {
  const auto found = warnings_.find(warning.group);
  if (found == warnings_.end()) return;
  if (warning.cause == StallWarning::Cause::kLostRanks) {
    found->second.lost_peers().hear(warning.culprit, now);
  } else {
    found->second.hear({witness, warning.culprit, warning.symptom, now});
  }
}

// This host is not stalled, so it awaits no echo.
void Transport::tell_of_loss(const Request& request, HostId lost) {
  const Packet packet =
      StallWarning{request.id.group, lost, LostPeers::kSymptom, StallWarning::Cause::kLostRanks}
          .to_packet();
  for (const HostId host : request.hosts) {
    if (host != context_.self && host != lost) send(packet, host, request.id);
  }
}

void Transport::warn(Operation& operation, const Warning& warning) {
  const Request& request = operation.request();
  warnings_.at(request.id.group).say(warning, operation.progress().idle_since());
  const Packet packet =
      StallWarning{request.id.group, warning.culprit, warning.symptom}.to_packet();
  for (HostId host : request.hosts) send(packet, host, OperationId{request.id.group});
}

// The asker may have missed the warnings, or take this host for the culprit because its ranks wait
// in another of the group's queues.
void Transport::explain_stall(GroupId group, HostId asker, Instant now) {
  // Each waiting operation brings queries, so an answer must not cost a look at them all. Those
  // that are left out still warn by themselves.
  constexpr int kMostLooks = 32;
  constexpr int kMostLooksInAQueue = 4;
  auto next = operations_.lower_bound({group, 0});
  for (int looks = 0, in_queue = 0;
       looks < kMostLooks && next != operations_.end() && next->first.group == group; ++looks) {
    const OperationId id = next->first;
    const std::optional<Warning> cause = next->second->find_hold_up(now);
    next = ++in_queue < kMostLooksInAQueue ? std::next(next)
                                           : operations_.upper_bound(end_of_queue(id));
    if (next != operations_.end() && !are_in_one_queue(next->first, id)) in_queue = 0;
    // Behind a wrong MTU the culprit itself asks, and cannot tell otherwise that it gets no data.
    if (!cause || (cause->culprit == asker && !context_.steering.is_held_to_be_deaf(asker))) {
      continue;
    }
    send(StallWarning{group, cause->culprit, cause->symptom}.to_packet(), asker,
         OperationId{group});
    return;
  }
}

// Of the operations up to the one asked about, that which advanced last answers. With none, this
// host's ranks are late, and that is what a timeout is for, unless they wait for room.
void Transport::receive_query(const ProgressQuery& query, HostId asker, Instant now) {
  const OperationId asked{query.group, query.sequence};
  if (outcomes_.succeeded_for(asked)) {
    send(ProgressReport{asked.group, asked.sequence, {}, /*has_succeeded=*/true, query.sent_at}
             .to_packet(),
         asker, asked);
    return;
  }
  if (const Error* failure = outcomes_.failure_of(asked.group)) {
    send(Abort{asked.group, *failure}.to_packet(), asker, OperationId{asked.group});
    return;
  }
  if (report_departure(asked, asker)) return;
  if (!operations_.contains(asked)) early_opens_.note_query(asked);
  const LanePass pass = begin_pass();
  explain_stall(asked.group, asker, now);
  const auto first = operations_.lower_bound(start_of_queue(asked));
  if (first == operations_.end() || first->first > asked) {
    return report_wait_for_room(query, asker, now);
  }
  if (first->first == asked) feed_if_asked_after(*first->second, now);
  if (Operation* operation = find(asked)) reopen_if_asked_after(*operation, asker, now);

  Operation* latest = first->second.get();
  for (auto next = first; next != operations_.end() && next->first <= asked; ++next) {
    if (next->second->progress().anywhere() > latest->progress().anywhere()) {
      latest = next->second.get();
    }
  }
  latest->progress().add_asker(asker, query, now);
  latest->report_progress(now);
}

// Like any answer it is dated too early, so hosts that wait in a circle still time out.
void Transport::report_wait_for_room(const ProgressQuery& query, HostId asker, Instant now) {
  const OperationId asked{query.group, query.sequence};
  const std::optional<WaitForRoom> wait = look_up_wait_ ? look_up_wait_(asked, now) : std::nullopt;
  if (!wait) return;
  const ProgressReport report{asked.group, asked.sequence,
                              query.sent_at + (wait->advanced_at - now),
                              /*has_succeeded=*/false, query.sent_at};
  send(report.to_packet(), asker, asked, wait->user);
}

void Transport::receive_report(const ProgressReport& report, HostId peer, Instant now) {
  if (report.departed_rank) {
    return receive_departure({report.group, report.sequence}, *report.departed_rank, peer, now);
  }
  const auto found = operations_.find({report.group, report.sequence});
  if (found == operations_.end()) return;
  Operation& operation = *found->second;
  operation.note_answer_from(peer, std::min(report.asked_at, now), now);
  if (!report.has_succeeded) {
    operation.progress().hear(std::min(report.advanced_at, now));
    operation.report_progress(now);
  } else if (operation.awaits_bytes_from(peer)) {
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
