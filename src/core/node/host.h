#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "core/account/ledger.h"
#include "core/base/record_table.h"
#include "core/control/cable_tester.h"
#include "core/control/durable_control_client.h"
#include "core/control/rank_directory.h"
#include "core/control/traffic.h"
#include "core/files/file_service.h"
#include "core/health/dead_link_log.h"
#include "core/membership/service.h"
#include "core/node/backlog_meter.h"
#include "core/node/freshness.h"
#include "core/node/lane_set.h"
#include "core/node/link_arbiter.h"
#include "core/settings/observer.h"
#include "core/settings/settings.h"
#include "core/steering/path_report.h"
#include "core/steering/steering.h"
#include "core/topology/path_set.h"
#include "core/topology/plane_view.h"
#include "core/transport/early_opens.h"
#include "core/transport/live_hosts.h"
#include "core/transport/outcomes.h"
#include "core/transport/rank_service.h"
#include "core/wire/arrival.h"
#include "core/wire/burst.h"
#include "core/wire/control_message.h"
#include "core/wire/discards.h"
#include "core/wire/messages.h"
#include "core/wire/packet.h"

namespace weft {

class Transport;

// A host daemon, as a passive state machine.
//
// After any call a driver should take completions and control messages, offer every link that is
// free, and look at the deadline again. `now` never goes back.
class Host : private Reporter {
 public:
  // `seed` must differ between the incarnations of one host: its incarnation is drawn from it.
  Host(const Settings& settings, HostId self, uint64_t seed, Observer& observer, Disk& disk,
       Instant now, Calendar calendar = {});
  ~Host() override;
  Host(const Host&) = delete;
  Host& operator=(const Host&) = delete;

  // The links, one at each port. A driver hands in all that has arrived before it asks for a burst,
  // and asks only when that link is free, so that each path is chosen at the last moment.
  //
  // The burst begins to leave at `start`, which differs from `now` if the link has a clock of its
  // own. Delays are measured by it. After a false, `burst` holds nothing of use.
  void receive(Port port, std::span<const Arrival> arrivals, Instant now);
  bool transmit(Port port, Instant now, Instant start, Burst& burst);

  // Straight after transmit() has returned false: a later start at which it may have a burst for
  // that port, or kNever.
  Instant paced_until() const { return lanes_.paced_until(); }

  // Best told between receiving and sending, so that acknowledgements have the latest.
  void set_driver_state(const DriverState& driver, Instant now) {
    lanes_.set_driver_state(driver, now);
    for (Steering& plane : steering_) {
      plane.note_processor_busy(driver.is_busy);
      if (driver.has_overflowed) plane.distrust_probes(now);
    }
  }

  // A port's link has taken less than the driver offered it at the nominal rate.
  void note_link_backed_up(Port port, Instant now) { ports_[port].backed_up_at = now; }

  // A port has lost its light. Only probes bring it back, since it may be flapping.
  void note_darkness(Port port, Instant now) { steering_[port].note_darkness(now); }

  // For a driver that gives lanes threads of their own. See LaneSet.
  SideLane& lend_lane(int number, LaneDriver& driver) {
    return lanes_.lend(number, driver, traffic_);
  }
  SideLane& defer_lane_commands(int number, LaneDriver& driver) {
    return lanes_.defer_commands(number, driver);
  }
  void hear_from_lane(int number, const LaneNews& news, Instant now);

  // The management network.
  void receive_control(const ControlMessage& message, Instant now);
  std::optional<ControlMessage> take_control();
  void expect_plan(std::string plan) { control_.expect_plan(std::move(plan)); }

  // See ControlClient::doubt_fabric().
  void doubt_fabric(CablingVersion stored, Instant now) {
    control_.doubt_fabric(stored, now);
    files_.note_disk_awaits_fabric();
  }
  bool doubts_fabric() const { return control_.doubts_fabric(); }

  // Names the state that these packets will need, and as many that it sends meanwhile.
  void prefetch(Prefetcher& prefetcher, std::span<const Packet* const> packets) const;

  // Time. Calling expire() early is harmless.
  Instant deadline() const;
  void expire(Instant now);

  // Applications. Every request leads to exactly one completion.
  void submit(Request request, Instant now);
  void on_failure(std::function<void(GroupId)> listener);
  void send_echo(Instant now);
  const LiveHosts& liveness() const;
  void watch_for_calls(const OperationId& in_queue, const QueueDeadline& calls, Instant now);
  void look_at_queue_by(const OperationId& id, Instant at);
  void answer_again_after_departure(GroupId group);
  // Here or where it waits. Nothing if it is not under way.
  std::optional<Instant> last_progress_of(const OperationId& id) const;
  Error with_first_cause(GroupId group, Error timeout) const;
  std::optional<Completion> take_completion();
  bool withdraw(const OperationId& id, const Error& why, Instant now);  // See Transport.
  void storage_advanced(const OperationId& id, Instant now);

  // Durable transfers, which have completions of their own.
  FileService& files() { return files_; }

  // Votes on who goes on after a loss, which have outcomes of their own.
  membership::Service& membership() { return membership_; }

  // Fails a group here and on `hosts`, such as when one of its ranks has died.
  void abort(GroupId group, const std::vector<HostId>& hosts, const Error& error, Instant now,
             UserId user = kOperator);

  // For repeating a failure until every host has heard of it. See Transport.
  void remind_of_failure(GroupId group, const Error& error, HostId peer, Instant now, UserId user);

  // Tells a restarted daemon that these operations of a group had succeeded here, so that it can
  // answer a peer who missed the last acknowledgement.
  void restore_successes(GroupId group, Incarnation incarnation, Sequence first_sequence,
                         Sequence last_sequence, UserId user = kOperator);

  // The same for ranks that have exited: reads the last daemon's log, and goes on with it.
  void keep_successes_in(RecordTable& table);

  // See DeadLinkLog.
  void keep_dead_links_in(RecordTable& table, Instant now);
  void keep_dates_in(RecordTable& table) { freshness_.keep_dates_in(table); }
  std::vector<LinkState> links_dead_before_restart() const;

  // For a group that has ranks here, which must not be forgotten however many others there are.
  void keep_outcomes(GroupId group, bool is_kept);
  const Outcomes& outcomes() const;

  // Ranks that have gone, and the question whether one has. See Transport.
  void set_rank_service(RankService* ranks);
  void ask_whether_departed(const OperationId& id, HostId peer, Instant now,
                            UserId user = kOperator);

  // The operations that other hosts wait for this one to submit.
  EarlyOpens& early_opens();

  // Whether it has a path set and has caught up on the state of links. Requests wait until then.
  bool is_ready() const;

  // An error while the fabric speaks a version of the protocol that this host does not.
  const Status& admissibility() const { return control_.admissibility(); }

  // Names that as the cause of an error, whether it is so of this host or of the one to blame.
  void explain_refusal(Status& outcome) const;

  void install(std::vector<PathSet> by_plane, Instant now);

  // Until it has one, path_set() is blank.
  bool has_path_set() const { return steering_.front().paths().has_path_set(); }
  const PathSet& path_set(int plane = 0) const { return steering_[plane].paths().path_set(); }

  // For Roster::round_trip(), when a group forms.
  Duration round_trip_for_new_group() const;

  // How many hosts its path set names.
  int members() const { return members_; }

  // Null, or something that lives until it is replaced.
  void set_rank_directory(const RankDirectory* ranks) { ranks_ = ranks; }

  // What the driver has thrown away, and which keys it holds, for the host to report with its own
  // counters.
  void set_discard_counter(std::function<Discards()> count) { count_discards_ = std::move(count); }
  void set_key_fingerprint(std::string keys) { key_fingerprint_ = std::move(keys); }
  uint64_t stale_packets() const { return freshness_.stale_packets(); }

  // Where the time of its calls went. A driver writes its processor's times into the meter.
  const Ledger& ledger() const { return ledger_; }
  std::optional<CallAccount> account_so_far(const OperationId& id, Instant now) const;
  LaneMeter& lane_meter() { return lane_meter_; }

  TransportCounters counters() const;
  std::vector<OperationReport> operations(Instant now) const;
  std::vector<PathReport> paths_to(LeafId leaf) const;
  std::vector<LinkState> link_states() const;  // Of all planes.
  std::vector<PlaneView> plane_views() const;  // They last until the next path set.

 private:
  std::deque<Steering>& make_steering(uint64_t seed, Calendar calendar);
  void receive_dated(Port port, const Arrival& arrival, Instant now);
  void dispatch(Port port, std::span<const Arrival> arrivals, Instant now);
  bool transmit_from_lanes(Port port, Instant now, Instant start, Burst& burst);
  void begin_account(Request& request, Instant now);
  const CallAccount* end_account(const OperationId& id, const Status& status, Instant now);
  const std::vector<Link>& own_judged_links() const;
  void add_bad_links(CallAccount& account, Instant began) const;
  void report(pb::Telemetry& telemetry, Instant now) override;
  void trace(LeafId rack, pb::Trace& trace) const override;
  void test_cables(const pb::CableTest& order, pb::CableTest& passed) override {
    cable_tester_.take_order(order, passed);
  }
  void report_calls(const pb::CallQuery& query, pb::CallReport& report, Instant now) override;

  const Settings settings_;
  Timing timing_;  // The transport keeps its round trip up to date.
  Timing lane_timing_ = Timing::for_lane(settings_, timing_);
  const HostId self_;
  Observer& observer_;
  Freshness freshness_;
  std::deque<Steering> steering_;  // By plane.
  Planes planes_;
  Ledger ledger_;  // It outlives the operations, which write to its meters.
  // Of the first lane, which also has all files and small operations. It is held by pointer so that
  // a change to it does not rebuild all that uses a host.
  std::unique_ptr<Transport> transport_;
  LaneMeter& lane_meter_;
  LaneSet lanes_;
  FileService files_;
  membership::Service membership_{settings_, timing_, self_, *transport_};
  DurableControlClient control_;
  CableTester cable_tester_{settings_, self_};
  int members_ = 0;
  std::optional<DeadLinkLog> dead_links_;

  mutable std::pair<uint64_t, std::vector<Link>> own_judged_links_;  // After a digest of all links.
  TrafficMeter traffic_{settings_};
  std::function<Discards()> count_discards_ = [] { return Discards(); };
  std::string key_fingerprint_;

  struct Egress {
    LinkArbiter arbiter;
    BacklogMeter backlog;
    uint64_t packets_in_a_row = 0;
    Instant backed_up_at = Instant::min();
  };
  std::vector<Egress> ports_{steering_.size(), Egress{LinkArbiter(timing_)}};

  Instant last_event_;  // The time given to the next completion in the log.
  const RankDirectory* ranks_ = nullptr;
};

}  // namespace weft
