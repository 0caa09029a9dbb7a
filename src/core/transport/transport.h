#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "core/transport/announcements.h"
#include "core/transport/deadlines.h"
#include "core/transport/streams.h"
#include "core/transport/success_log.h"

namespace weft {

// One lane's operations, from their requests to their completions. Three parts do the rest: Streams
// moves their bytes, Deadlines times them out, and Plans changes how they go about it.
class Transport final : private Lifecycle {
 public:
  Transport(const Settings& settings, Timing& timing, HostId self, uint64_t seed, Planes& steering,
            Observer& observer, const Transport* first_lane = nullptr);

  // Every request leads to exactly one completion, unless its group is forgotten first.
  void submit(Request request, Instant now);

  // In order. One is held back until no lane can touch its operation's memory any more.
  std::optional<Completion> take_completion();

  // For the calls that cannot be submitted yet, and wait behind operations of this one's queue.
  // Only those can tell whether anything advances. This replaces what was last said of the queue,
  // and must be said again whenever one of them ends.
  void watch_for_calls(const OperationId& in_queue, const QueueDeadline& calls, Instant now) {
    deadlines_.watch_for_calls(in_queue, calls, now);
  }

  // Has the queue's timeout reviewed by then, however many other queues wait.
  void look_at_queue_by(const OperationId& id, Instant at) { deadlines_.look_at_queue_by(id, at); }

  // A rank here has just gone. Tells the hosts that have asked after an operation which needs it.
  void answer_again_after_departure(GroupId group) { departures_.answer_again(group); }

  // For a timeout that no operation has seen, of a call that some local rank never made. That rank
  // may be waiting for an unreachable host in another queue, and that host is then the culprit.
  Error with_first_cause(GroupId group, Error timeout) const {
    return deadlines_.with_first_cause(group, std::move(timeout));
  }

  // `user` need not be given for a group that has operations here.
  void abort(GroupId group, const std::vector<HostId>& hosts, const Error& error, Instant now,
             UserId user = kOperator);

  // Drops a request, with no completion and no harm to its group. False if it has already ended.
  bool withdraw(const OperationId& id);

  // Drops a group's operations and records, here only, so that their ids can be submitted afresh.
  // They must have no slices on side lanes.
  void forget(GroupId group);
  void restore_successes(const SuccessRun& run);
  void keep_successes_in(RecordTable& table);
  void keep_outcomes(GroupId group, bool is_kept);
  const Outcomes& outcomes() const { return operations_.outcomes; }
  EarlyOpens& early_opens() { return operations_.early_opens; }
  void storage_advanced(const OperationId& id, Instant now);

  void set_rank_service(RankService* ranks) { context_.ranks = ranks; }
  // On this host.
  bool has_lost_a_rank(GroupId group) const { return departures_.has_lost_a_rank(group); }

  // For a rank that waits with no operation. The peer answers as if it waited in this one.
  void ask_whether_departed(const OperationId& id, HostId peer, Instant now, UserId user) {
    departures_.ask(id, peer, now, user);
  }

  // Sends this host a packet by way of its leaf. If that comes back, it counts as an answer.
  void send_echo(Instant now) {
    egress_.send(ProgressQuery{.sent_at = now}.to_packet(), {context_.self, OperationId()});
  }
  const LiveHosts& liveness() const { return context_.liveness; }

  // Told of each group that fails, also of one that has no operation here. It must not call back.
  void on_failure(std::function<void(GroupId)> listener) { on_failure_ = std::move(listener); }

  // Tells `peer` once more, and asks it a question to which it then answers with the failure.
  void remind_of_failure(GroupId group, const Error& error, HostId peer, Instant now, UserId user);

  // For the first of several lanes: see SideLanes. The channel must outlive it.
  void set_side_lanes(LaneChannel& channel) {
    context_.side_lanes.connect(channel, context_.settings.lanes);
  }
  void lane_answered(int lane, SliceAnswer answer) {
    context_.side_lanes.hear(lane, std::move(answer));
  }
  // A side lane has yielded these, perhaps some time ago.
  void slice_ended(const Completion& completion, Instant now);
  void slice_advanced(const Advance& advance, Instant now);

  // For a side lane. It collects the progress of its slices, and the first lane is told of it.
  std::optional<SliceAnswer> obey(LaneCommand command, Instant now);
  bool has_advances() const { return !advances_.empty(); }
  std::vector<Advance> take_advances() { return std::exchange(advances_, {}); }

  bool has(const OperationId& id) const {
    return operations_.find(id) != nullptr || operations_.is_queued(id);
  }

  // Nothing, and false, unless the operation is under way.
  std::optional<Instant> last_progress_of(const OperationId& id) const;
  bool does_peer_disagree(const OperationId& id, HostId peer) const;

  bool is_ready() const { return context_.is_ready(); }
  Instant sent_through(Instant now) const { return egress_.sent_through(now); }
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
  void note_news_of_host_cables(Instant now) { plans_.note_news_of_host_cables(now); }

  // A packet for another host's service.
  void send_datagram(Packet packet, const Envelope& envelope, Instant now) {
    egress_.send_datagram(std::move(packet), envelope, now);
  }
  size_t packets_waiting(UserId user) { return egress_.outbox_of(user).packets_waiting(); }

  // Everything that concerns a stream, an operation or a group.
  void receive(Port port, std::span<const Arrival> arrivals, Instant now);
  bool transmit(Port port, Instant now, Instant start, Burst& burst) {
    return egress_.transmit(port, now, start, burst);
  }
  bool has_control_waiting(Port port) const { return egress_.has_control_waiting(port); }
  Instant paced_until() const { return egress_.paced_until(); }
  void set_driver_state(const DriverState& driver, Instant now) {
    context_.driver = driver;
    context_.receive_queue.follow(driver, now);
  }

  Instant deadline() const {
    return std::min({timers_.deadline(), egress_.deadline(), plans_.deadline(),
                     context_.side_lanes.deadline()});
  }
  void expire(Instant now);

  LaneMeter& meter() { return context_.meter; }
  const TransportCounters& counters() const { return context_.counters; }
  Duration shortest_round_trip() const { return context_.congestion.shortest_round_trip(); }

  // Of those that are not queued, the `most` that have been idle longest, in that order.
  std::vector<OperationReport> operations(Instant now, size_t most = SIZE_MAX);

  // As in Host.
  void prefetch(Prefetcher& prefetcher, std::span<const Packet* const> packets) const;

 private:
  struct Ending {
    Completion completion;
    uint64_t questions = 0;  // That the side lanes must have answered first.
  };

  Status check(const Request& request) const;
  void admit(Request request, Instant now);
  void dequeue(Instant now);
  void start(Operation& operation, Instant now);
  void follow_up(Operation& operation, Instant now) override;
  void succeed(Operation& operation, Instant now);
  void record(const SuccessRun& run);
  void abort_group_of(const Operation& operation, const Error& error, Instant now) override;
  void fail(GroupId group, const Error& error, UserId user);
  void end(const Operation& operation, Completion completion) override;
  void remove(const Operation& operation);
  void drop_unused_news(GroupId group);
  void receive_control(const Packet& packet, Instant now);
  void receive_forwarded(const Forwarded& forwarded, HostId from, Instant now);
  void obey(const SliceCommand& command, Operation& slice, SliceAnswer& answer, Instant now);

  Context context_;
  OperationTable operations_;
  Timers timers_{operations_};
  Egress egress_{context_, operations_, timers_};
  Announcements announcements_{context_, egress_};
  Departures departures_{context_, operations_, egress_, *this};
  Plans plans_{context_, operations_, egress_, *this};
  Streams streams_{context_, operations_, egress_, plans_, departures_, *this};
  Deadlines deadlines_{context_, operations_, timers_, egress_, plans_, departures_, *this};

  std::optional<SuccessLog> success_log_;
  std::function<void(GroupId)> on_failure_;
  std::vector<OperationId> waiting_;  // For is_ready() or a newer path set, oldest first.
  std::vector<OperationId> ended_;    // Ahead of requests that are still queued.
  Ring<Ending> completions_;
  std::vector<Advance> advances_;
};

}  // namespace weft
