#pragma once

#include <deque>
#include <span>

#include "core/base/random.h"
#include "core/control/cable_tests.h"
#include "core/control/cabling_search.h"
#include "core/control/config_publisher.h"
#include "core/control/link_loads.h"
#include "core/control/load_relay.h"
#include "core/control/poller.h"
#include "core/control/switch_poller.h"
#include "core/control/telemetry_store.h"
#include "core/topology/path_plan.h"
#include "core/topology/topology.h"

namespace weft {

// One controller's state for one unbroken period as leader. A term begins by collecting the config
// from the hosts, and publishes nothing until it has. No memory is carried from one term to the
// next, so a restart, a takeover and a wake from a long pause all take the same path.
class LeaderTerm {
 public:
  // As kReadOnlyController it collects telemetry and never publishes.
  LeaderTerm(const Settings& settings, const Topology& topology, NodeId self, uint64_t seed,
             ControlStore& store, std::string_view saved, Duration telemetry_period, Instant now);

  void receive(const ControlMessage& message, Instant now);
  Instant deadline() const;
  void expire(Instant now, Ring<ControlMessage>& outbox);

  // The driver has heard from a host that it cannot talk to, such as one with another key.
  void note_mismatch(NodeId host, std::string how, Instant now);

  bool is_serving() const { return publisher_.published().version != 0; }

  // See CableTests. A cable passes when its host has been asked twice: to send, and to report.
  void begin_cable_test(Instant now) { cable_tests_.begin(mix((now - Instant()).count())); }
  void ask_for_tests(std::span<const CableTests::Owed> owed, Instant now);
  const CableTests& cable_tests() const { return cable_tests_; }
  std::set<Drain> drains_in(const Topology& next) const { return publisher_.drains_in(next); }

  // Unless forced, refuses to drain what two hosts need, even if it is drained already. They cannot
  // count on `unproved` cables.
  Status set_drained(std::span<const Drain> drains, bool drained, bool force, Instant now,
                     const std::set<Link>& unproved = {});

  // Puts a newer cabling in force. Unless forced, it refuses one that takes away a host that is
  // running, or the last path between two leaves, and one that has hosts_awaited_by() it.
  Status set_topology(const Topology& next, bool force, Instant now, bool ignores_silent = false,
                      const std::set<Link>& unproved = {});

  // The hosts that must answer before this cabling is saved: those that may hold one which it would
  // undo, and those that could not confirm it.
  std::vector<NodeId> hosts_awaited_by(const Topology& next, Instant now) const;

  // Whether a host that runs, but is not in the plan, may be about to show a later cabling. An
  // operator's cabling should wait for that.
  bool is_searching_for_cablings(Instant now) const;
  std::vector<CablingSearch::Missing> missing_cablings() const { return search_.missing(); }

  bool may_be_member(NodeId host) const;

  // The hosts that may be running and have not confirmed the orders up to this version.
  std::vector<NodeId> hosts_behind(uint64_t version) const;

  // Whether it does not serve because its cabling may never have been applied, and a host that has
  // not answered may hold the one that was.
  bool doubts_cabling() const;

  // Asks every node for telemetry now.
  void refresh(Instant now);
  void ask_for_trace(HostId host, LeafId leaf, Instant now);
  void ask_about_calls(pb::CallQuery query, const std::vector<NodeId>& hosts, Instant now) {
    poller_.ask_about_calls(std::move(query), hosts, now);
  }
  std::optional<CallReports> take_call_reports() { return poller_.call_round().take_reports(); }

  // What is published or, before that, what has been learnt so far.
  const FabricConfig& config() const {
    return is_serving() ? publisher_.published() : publisher_.draft();
  }
  const Shape& shape() const { return shape_; }
  const Topology& topology() const { return publisher_.topology(); }
  const PathPlan& plan() const { return publisher_.plan(); }
  uint64_t plan_digest() const { return publisher_.draft().plan_digest; }  // That topology's.

  // The nodes that ought to answer: the switches if they are polled, and the hosts.
  std::vector<NodeId> expected_nodes() const;

  // For a host or a switch of the topology.
  const Liveness& liveness(NodeId node) const;
  bool awaits_telemetry_from(NodeId node) const;

  Instant began() const { return began_; }
  bool polls_switches() const { return switch_poller_.is_enabled(); }
  const WrittenSettings& written_settings() const { return written_settings_; }
  const Poller& poller() const { return poller_; }
  const TelemetryStore& telemetry() const { return telemetry_; }
  const std::deque<LinkLoads>& load_history() const { return load_history_; }
  const std::set<std::string>& displaced_cablings() const {
    return publisher_.displaced_cablings();
  }
  const Status& last_save() const { return last_save_; }

 private:
  bool are_members_checked() const;
  bool has_heard_everyone() const;
  Instant caught_up_at() const;
  Instant publish_at() const;
  void publish(Instant now);
  void sweep(Instant now);
  void ask_for_reports(const std::vector<NodeId>& hosts, bool is_brief, Instant now);
  void follow_topology(Instant now);
  void follow_learnt_topology(uint64_t plan_before, Instant now);
  Status check_fabric_lives(Instant now) const;
  Status check_serving() const;
  Status check_hosts_answer(const Topology& next, Instant now) const;
  Status check_paths_remain(const Topology& next, const std::set<Link>& unproved,
                            Instant now) const;
  Status check_hosts_remain(const Topology& next, Instant now) const;

  const Shape shape_;
  const uint64_t fabric_id_;
  const ControlTiming timing_;
  const WrittenSettings written_settings_;
  const bool is_read_only_;
  const bool is_new_fabric_;
  const ControlStore::Doubt doubt_;
  const Duration telemetry_period_;
  const Instant began_;
  const Topology planned_;  // By this machine's files.

  ConfigPublisher publisher_;
  Poller poller_;
  CablingSearch search_;
  CableTests cable_tests_;
  SwitchPoller switch_poller_;
  TelemetryStore telemetry_;
  std::deque<LinkLoads> load_history_;  // Of recent sweeps, the oldest first.
  LoadRelay loads_;
  Topology followed_;  // What the pollers and the telemetry go by.

  // The hosts that this term has added since then can hold no later cabling.
  bool has_heard_whole_plan_ = false;

  Instant serving_since_ = kNever;
  Instant last_heard_;
  Instant next_publication_;
  Status last_save_;
  Instant next_sweep_;
  size_t sweeps_ = 0;
  size_t next_host_to_sweep_ = 0;
};

}  // namespace weft
