#pragma once

#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "core/base/ring.h"
#include "core/control/call_round.h"
#include "core/control/config_publisher.h"
#include "core/control/liveness.h"
#include "core/control/messages.pb.h"
#include "core/control/plan_pages.h"
#include "core/control/poll_window.h"
#include "core/control/report_scope.h"
#include "core/control/timing.h"
#include "core/wire/control_message.h"

namespace weft {

// Where the controller stands with one host.
struct PollState {
  uint64_t incarnation = 0;
  bool heard = false;             // It has answered in this incarnation, and shown its config.
  bool has_shown_config = false;  // In any incarnation, even if only that it has none.
  uint64_t version = 0;
  uint64_t plan_digest = 0;
  ProtocolRange protocols;       // That it speaks.
  bool is_another_host = false;  // By who it says that it is.
  Liveness liveness;

  // Of a host that doubts its `salt` or `id`. It gets no config until all have answered the roll.
  // That must cover a cabling as new as the host's own: an older one may lack the very hosts that
  // still run with the right files.
  enum class Doubt : uint8_t { kNone, kAwaitsCabling, kAwaitsRoll, kIsBorneOut };
  Doubt doubt = Doubt::kNone;
  bool awaits_agreement() const {
    return doubt == Doubt::kAwaitsCabling || doubt == Doubt::kAwaitsRoll;
  }

  bool owed_config = false;        // It has said hello, and will go on until it is sent one.
  bool has_other_cabling = false;  // It is not heard until the publisher has that.
  std::optional<ReportRequest> wanted_report;
  uint64_t traffic_seen = 0;
  double uptime_seen = 0;
  std::optional<LeafId> trace_to_leaf;
  std::vector<uint32_t> cables_to_test;  // Until it answers a poll that names them.
  uint64_t serial_at_cable_test = 0;

  // An incarnation is over once another has answered a poll that was sent after we heard of it.
  uint64_t serial_at_incarnation = 0;
  std::set<uint64_t> past_incarnations;

  uint64_t last_serial = 0;  // Answers up to this one are out of date.
  uint64_t offered_version = 0;
  Duration retry{};
  Instant due = kNever;
};

// The controller's end of the control protocol. It polls each host until the host has answered and
// holds the published config. Hosts answer only when polled, so the controller's load is bounded
// whatever they do.
class Poller {
 public:
  Poller(const Settings& settings, NodeId self, uint64_t seed, ConfigPublisher& publisher,
         Instant now);

  // The only nodes that it may be told of, in rising order. It polls those that are new to it.
  void set_hosts(std::vector<NodeId> hosts, Instant now);

  void receive_page(NodeId node, const pb::PlanPage& page);

  // A hello, or another message that cannot be believed yet, has named an incarnation.
  void note_start(NodeId node, uint64_t incarnation, Instant now);

  // False if the answer is stale or replayed.
  bool receive_answer(NodeId node, const pb::Answer& answer, Instant now);

  void note_mismatch(NodeId node, std::string how, Instant now);

  // The fabric's version of the protocol, or any of this controller's until one has been chosen.
  ProtocolRange acceptable_protocols() const;
  bool can_join(NodeId node) const {
    return state_of(node).protocols.overlaps(acceptable_protocols()) && !is_another_host(node);
  }

  // Whether what answers has this number only in some other cabling.
  bool is_another_host(NodeId node) const { return state_of(node).is_another_host; }

  // The publisher has published a new version.
  void distribute(Instant now);

  void ask_for_telemetry(NodeId node, ReportRequest request, Instant now);
  void ask_for_trace(HostId host, LeafId leaf, Instant now);
  void ask_for_test(NodeId node, Link cable, uint64_t test_id, Instant now);

  // Only these hosts are asked, and only until take_reports() ends the round.
  void ask_about_calls(pb::CallQuery query, const std::vector<NodeId>& hosts, Instant now);
  CallRound& call_round() { return calls_; }
  const CallRound& call_round() const { return calls_; }

  Instant deadline() const;
  void expire(Instant now, Ring<ControlMessage>& outbox);

  const PollState& state_of(NodeId node) const { return states_[node.index()]; }
  bool is_in_sync(NodeId node) const;
  int hosts_heard() const { return hosts_heard_; }

  const std::set<NodeId>& yet_to_show_config() const { return yet_to_show_config_; }

  // Those that have yet to answer since a host said that it doubts its `salt` or `id`.
  const std::set<NodeId>& roll() const { return roll_; }

  // How many hosts had a copy from an earlier term when they first showed their config.
  int copies_found() const { return copies_found_; }

  const std::vector<NodeId>& hosts() const { return hosts_; }

 private:
  void set_incarnation(NodeId node, uint64_t incarnation);
  void take_copy(NodeId node, const std::optional<FabricConfig>& copy);
  void follow_doubt(NodeId node, const pb::Answer& answer, Instant now);
  void strike_off_roll(NodeId node, Instant now);
  void choose_protocol();
  bool can_update(NodeId node) const;
  bool needs_config(NodeId node) const;
  bool needs_poll(NodeId node) const;
  void send_poll(NodeId node, Instant now, Ring<ControlMessage>& outbox);
  int ask_for_report(const PollState& state, pb::Poll& poll) const;
  int offer_config(NodeId node, pb::Poll& poll, Ring<ControlMessage>& outbox);
  void note_parts(uint64_t plan_digest, std::vector<uint64_t> parts);
  void set_heard(NodeId node, bool heard);
  void schedule(NodeId node, Instant due);
  void poll_soon(NodeId node, Instant now);

  const Shape shape_;
  std::vector<NodeId> hosts_;
  const ControlTiming timing_;
  const NodeId self_;
  const uint64_t settings_digest_;
  ConfigPublisher& publisher_;

  std::vector<PollState> states_;  // By host.
  std::set<std::pair<Instant, NodeId>> poll_queue_;
  std::set<NodeId> refused_;  // For the protocols that they speak.
  std::set<NodeId> yet_to_show_config_;
  std::set<NodeId> roll_;
  size_t last_laggard_ = 0;  // In `hosts_`: it last kept the fabric from a newer protocol.
  CallRound calls_;
  PollWindow window_;
  Instant next_burst_;
  Instant next_plan_request_;
  PlanAssembler arriving_;
  std::string arrived_plan_;

  // The published config as it is sent and, by the digest of the plan that a host holds, the parts
  // of that and the pages that it needs.
  pb::FabricConfig offered_;
  std::map<uint64_t, std::vector<uint64_t>> parts_of_;
  std::map<uint64_t, PlanPages> pages_for_;

  uint64_t serial_;
  uint64_t cable_test_id_ = 0;
  int hosts_heard_ = 0;
  int copies_found_ = 0;
};

}  // namespace weft
