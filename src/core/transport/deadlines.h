#pragma once

#include <map>
#include <set>
#include <vector>

#include "core/transport/departures.h"
#include "core/transport/plans.h"

namespace weft {

// The deadlines of one lane's queues. A queue has one timeout, which its first operation watches
// (QueueWatch). This serves the operations that are due, answers progress queries, hears warnings
// of who holds a group up, and lets a starved operation send out of turn.
class Deadlines {
 public:
  Deadlines(Context& context, OperationTable& operations, Timers& timers, Egress& egress,
            Plans& plans, Departures& departures, Lifecycle& lifecycle)
      : context_(context),
        operations_(operations),
        timers_(timers),
        egress_(egress),
        plans_(plans),
        departures_(departures),
        lifecycle_(lifecycle) {}

  // One pass over the timers that are due.
  void expire(Instant now);

  // As in Transport.
  void look_at_queue_by(const OperationId& id, Instant at);
  void watch_for_calls(const OperationId& in_queue, const QueueDeadline& calls, Instant now);
  Error with_first_cause(GroupId group, Error timeout) const;

  void receive_query(const ProgressQuery& query, HostId asker, Instant now);
  void receive_report(const ProgressReport& report, HostId peer, Instant now);
  void receive_warning(const StallWarning& warning, HostId witness, Instant now);
  void feed_if_asked_after(Operation& operation, Instant now);

  // Kept while the group has operations, or superseded ones.
  StallNews& news_of(GroupId group) { return news_[group]; }
  void drop_news(GroupId group) { news_.erase(group); }

 private:
  void share_out_local_work(const std::vector<OperationId>& due, Instant now);
  bool must_wait_for_lanes(const OperationId& queue, Instant now);
  void expire_queue(const OperationId& queue, Instant now);
  Status watch_queue(Operation& first, Instant now);
  void answer_from_queue(const OperationId& last, const ProgressQuery& query, HostId asker,
                         Instant now);
  void feed_if_starved(Operation& operation);

  Context& context_;
  OperationTable& operations_;
  Timers& timers_;
  Egress& egress_;
  Plans& plans_;
  Departures& departures_;
  Lifecycle& lifecycle_;
  std::map<GroupId, StallNews> news_;
  std::set<OperationId> waiting_for_lanes_;  // Queues, by their start.
  OperationId last_to_work_locally_;
};

}  // namespace weft
