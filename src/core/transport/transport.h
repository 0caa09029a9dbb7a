#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "core/base/fair_queue.h"
#include "core/transport/early_opens.h"
#include "core/transport/operation.h"
#include "core/transport/outcomes.h"
#include "core/transport/port_queue.h"
#include "core/transport/rank_service.h"
#include "core/transport/success_log.h"
#include "core/transport/turns.h"
#include "core/wire/arrival.h"
#include "core/wire/burst.h"
#include "core/wire/forwarding.h"

namespace weft {

// One host's operations. It hands each packet to the stream that it belongs to, shares the link
// among the groups by weight, and answers for those that are not here yet, or any more.
class Transport {
 public:
  Transport(const Settings& settings, Timing& timing, HostId self, uint64_t seed, Planes& steering,
            Observer& observer);

  // Every request leads to exactly one completion, unless its group is forgotten first.
  void submit(Request request, Instant now);

  // For the calls that cannot be submitted yet, and wait behind operations of this one's queue.
  // Only those can tell whether anything advances. This replaces what was last said of the queue,
  // and must be said again whenever one of them ends.
  void watch_for_calls(const OperationId& in_queue, const QueueDeadline& calls, Instant now);
  std::optional<Completion> take_completion() { return completions_.try_pop(); }

  // Has the queue's timeout reviewed by then, however many other queues wait.
  void look_at_queue_by(const OperationId& id, Instant at);

  // A rank here has just gone. Tells the hosts that have asked after an operation which needs it.
  void answer_again_after_departure(GroupId group);

  // For a timeout that no operation has seen, of a call that some local rank never made. That rank
  // may be waiting for an unreachable host in another queue, and that host is then the culprit.
  Error with_first_cause(GroupId group, Error timeout) const;

  // `user` need not be given for a group that has operations here.
  void abort(GroupId group, const std::vector<HostId>& hosts, const Error& error, Instant now,
             UserId user = kOperator);

  // Drops a request, with no completion and no harm to its group. False if it has already ended.
  bool withdraw(const OperationId& id);

  // Drops a group's operations and records, here only, so that their ids can be submitted afresh.
  void forget(GroupId group);
  void restore_successes(GroupId group, Incarnation incarnation, Sequence first_sequence,
                         Sequence last_sequence, UserId user = kOperator);
  void keep_successes_in(RecordTable& table);
  void keep_outcomes(GroupId group, bool is_kept);
  const Outcomes& outcomes() const { return outcomes_; }
  EarlyOpens& early_opens() { return early_opens_; }
  void storage_advanced(const OperationId& id, Instant now);

  void set_rank_service(RankService* ranks) { ranks_ = ranks; }
  bool has_lost_a_rank(GroupId group) const;  // On this host.

  // For a rank that waits with no operation. The peer answers as if it waited in this one.
  void ask_whether_departed(const OperationId& id, HostId peer, Instant now, UserId user);

  // Sends this host a packet by way of its leaf. If that comes back, it counts as an answer.
  void send_echo(Instant now) {
    send(ProgressQuery{.sent_at = now}.to_packet(), {context_.self, OperationId()});
  }
  const LiveHosts& liveness() const { return context_.liveness; }

  // Told of each group that fails, also of one that has no operation here. It must not call back.
  void on_failure(std::function<void(GroupId)> listener) { on_failure_ = std::move(listener); }

  // Tells `peer` once more, and asks it a question to which it then answers with the failure.
  void remind_of_failure(GroupId group, const Error& error, HostId peer, Instant now, UserId user);

  // For the first of several lanes. The others must outlive it.
  void set_side_lanes(SideLanes& lanes) { context_.side_lanes = &lanes; }

  // A side lane has yielded this completion, perhaps some time ago.
  void slice_ended(const Completion& completion, Instant now);

  // A side lane collects the progress of its slices, and the first lane is told of it.
  void note_advance(const Advance& advance) { advances_.push_back(advance); }
  bool has_advances() const { return !advances_.empty(); }
  std::vector<Advance> take_advances() { return std::exchange(advances_, {}); }
  void slice_advanced(const Advance& advance, Instant now);

  LanePass begin_pass() const { return LanePass(context_.side_lanes); }

  bool has(const OperationId& id) const { return operations_.contains(id) || queued_.contains(id); }

  // Null if it is not here, or is still queued.
  Operation* find(const OperationId& id) const;

  bool is_ready() const {
    return context_.steering.paths().has_path_set() && context_.steering.has_caught_up();
  }
  Instant sent_through(Instant now) const { return outbox_.sent_through(now); }
  bool is_member(HostId host) const { return context_.steering.is_member(host); }

  // Of the host that has this number, if the path set names it.
  std::optional<HostKey> key_of(HostId host) const {
    const Labels& labels = context_.steering.paths().path_set().labels;
    const auto found = labels.find(NodeId::host(host));
    return found == labels.end() ? std::nullopt : std::optional(found->second.key());
  }

  // The error for a request to reach a host that is not a member.
  Error refusal_of(HostId stranger) const;

  void set_census(const Census& census) { context_.congestion.set_census(census); }

  // To be called whenever is_ready() may have become true.
  void start_waiting_operations(Instant now);

  // To be called when the state of some host's cable has changed.
  void note_news_of_host_cables(Instant now);

  // A packet for another host's service, which may be lost, late or replayed. The user's earlier
  // ones leave first.
  struct Envelope {
    HostId destination = 0;
    std::optional<OperationId> subject;  // It replaces one about the same that has not left yet.
    UserId user = kOperator;
    bool is_repeat = false;  // Earlier ones have been lost, so the path that it takes is checked.
    bool is_answer = false;  // It leaves before any data, whoever its user is.
  };
  void send_datagram(Packet packet, const Envelope& envelope, Instant now);
  size_t packets_waiting(UserId user) { return outbox_of(user).packets_waiting(); }

  // Everything that concerns a stream, an operation or a group.
  void receive(Port port, std::span<const Arrival> arrivals, Instant now);
  bool transmit(Port port, Instant now, Instant start, Burst& burst);
  bool has_control_waiting(Port port) const {
    return !outbox_.empty() || !ports_[port].control.empty();
  }
  Instant paced_until() const { return ports_[context_.port].paced_until; }
  void set_driver_state(const DriverState& driver, Instant now) {
    context_.driver = driver;
    context_.receive_queue.follow(driver, now);
  }

  Instant deadline() const {
    Instant deadline =
        std::min({deadline_, outbox_.deadline(), context_.silence_checks.deadline()});
    for (const Egress& port : ports_) deadline = std::min(deadline, port.paced_until);
    return deadline;
  }
  void expire(Instant now);

  LaneMeter& meter() { return context_.meter; }
  const TransportCounters& counters() const { return context_.counters; }
  Duration shortest_round_trip() const { return context_.congestion.shortest_round_trip(); }

  // Of those that are not queued, the `most` that have been idle longest, in that order.
  std::vector<OperationReport> operations(Instant now, size_t most = SIZE_MAX) const;

  // As in Host.
  void prefetch(Prefetcher& prefetcher, size_t most_streams) const;

 private:
  // The news of a failure, which is sent a few times rather than acknowledged: a host that misses
  // them all hears it from the next peer that it asks for anything, or by remind_of_failure().
  struct Announcement {
    Packet abort;
    std::vector<HostId> hosts;
    Instant due_at;
    UserId user = kOperator;
    int times_sent = 0;
  };

  void copy_to_other_planes(const Packet& packet, Instant now);
  void copy_to_forwarder(const Burst& burst, Instant now);
  void send_forwarded(const Forwarded& forwarded, HostId to, Instant now);
  void receive_forwarded(const Forwarded& forwarded, HostId from, Instant now);
  void queue_at_its_port(Packet packet, Instant now);
  bool next_burst(Port port, Instant now, Burst& burst);
  bool transmit_progress(Port port, Instant now, Burst& burst);
  bool transmit_data(Port port, Instant now, Burst& burst);
  void receive_control(const Packet& packet, Instant now);
  void receive_data(const Arrival& arrival, Instant now);
  void end_batch(Instant now);
  void end_batch_of(Operation& operation, Receiver& receiver, Instant now);
  void redeem(Ticket::Name name, Instant now);
  void receive_early_data(const Ticket& ticket, Instant now);
  bool redeem_or_hold(const Arrival& arrival, Instant now);
  void receive_ack(const Packet& packet, Instant now);
  void receive_open(const Packet& packet, Instant now);
  void answer(const Packet& open_packet, const Ack& ack, Instant now);
  PathId send(Packet packet, const Envelope& envelope);
  UserId user_of(GroupId group) const;
  Outbox& outbox_of(UserId user, bool for_answers = false);
  std::optional<double> transmit_control_of(UserId tenant, Packet& packet, Instant now);

  Status check(const Request& request) const;
  bool must_queue(const Request& request) const;
  void dequeue(Instant now);
  Operation* first_in_queue(const OperationId& id) const;
  Status watch_queue(Operation& first, Instant now);
  void admit(Request request, Instant now);
  void expire_queue(const OperationId& first, Instant now);
  void set_timer(Operation& operation);
  void start(Operation& operation, Instant now);
  Status count_complete_slices(Operation& operation, Instant now);
  void follow_up(Operation& operation, Instant now);
  void share_success(const Request& request);
  void reopen_if_asked_after(Operation& operation, HostId asker, Instant now);
  void feed_if_starved(Operation& operation);
  void feed_if_asked_after(Operation& operation, Instant now);
  void for_each_side_slice(
      const Operation& operation, Instant now,
      const std::function<void(Transport& lane, Operation& slice, Instant now)>& action) const;
  void settle_dispute(const Request& request, const Open& open, const Packet& packet, Instant now);
  void tell_of_plan(const Request& request, HostId peer);
  void hear_of_plan(const Open& open, HostId sender, Instant now);
  void take_over_plan(const Request& request, const Open& open, HostId sender, Instant now);
  void review_plans(Instant now);
  void supersede(Operation& operation, const Relief& greater);
  void drop_superseded(GroupId group);
  void remove(const Operation& operation);
  void fail(GroupId group, const Error& error, UserId user);
  void drop_unused_news(GroupId group);
  std::vector<OperationId> due_in_this_pass(Instant now);
  std::vector<OperationId> take_turns_of_crowd(Instant now);
  void share_out_local_work(const std::vector<OperationId>& due, Instant now);
  void announce(Instant now);
  void receive_warning(const StallWarning& warning, HostId witness, Instant now);
  void receive_query(const ProgressQuery& query, HostId asker, Instant now);
  void answer_from_queue(const OperationId& last, const ProgressQuery& query, HostId asker,
                         Instant now);
  void receive_report(const ProgressReport& report, HostId peer, Instant now);
  bool report_departure(const OperationId& id, HostId asker);
  void receive_departure(const OperationId& id, int rank, HostId peer, Instant now);
  Operation* next_in_queue(const OperationId& id) const;
  std::vector<Operation*> operations_of(GroupId group) const;

  Context context_;
  StreamTable streams_;
  std::vector<uint64_t> in_batch_;  // The ids of the streams that have data not yet followed up.
  Outbox outbox_;
  std::map<UserId, Outbox> tenants_outboxes_;
  std::map<UserId, Outbox> tenants_answers_;  // To offers of files. `outbox_` serves them.
  Outcomes outcomes_;
  std::optional<SuccessLog> success_log_;
  // Not yet shared with the side lanes.
  std::vector<std::tuple<OperationId, Incarnation, UserId>> unshared_successes_;

  std::map<GroupId, StallNews> news_;  // While the group has operations, or superseded ones.
  std::map<OperationId, std::unique_ptr<Operation>> operations_;
  using Timer = std::pair<Instant, OperationId>;
  std::set<Timer> timers_;
  // Taken from those, by user, client and group. Some may since have been set anew.
  FairQueue<Timer, UserId, uint64_t, GroupId> overdue_;
  std::function<void(GroupId)> on_failure_;
  RankService* ranks_ = nullptr;
  std::map<OperationId, Request> queued_;  // Too far back in their queues to be operations yet.
  std::vector<OperationId> ended_;         // Ahead of those.
  Turns turns_;                            // Those that have started and have something to send.
  std::vector<OperationId> waiting_;       // For is_ready() or a newer path set, oldest first.

  std::map<OperationId, std::pair<Progress, QueueWatch>> superseded_;  // Until submitted again.
  Instant review_plans_at_ = kNever;

  int bytes_owed_to_data_ = 0;  // In return for control packets that have filled the link.
  bool news_was_last_ = false;
  OperationId last_to_work_locally_;

  EarlyOpens early_opens_;
  std::vector<Announcement> announcements_;
  Ring<Completion> completions_;
  std::vector<Advance> advances_;

  Instant deadline_ = kNever;

  struct Egress {
    PortQueue control;
    Instant paced_until = kNever;
    bool is_idle = true;  // It got nothing when it last asked, so only a deadline brings it back.
  };
  std::vector<Egress> ports_{static_cast<size_t>(context_.steering.size())};
};

}  // namespace weft
