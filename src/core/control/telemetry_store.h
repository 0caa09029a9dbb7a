#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "core/control/event_log.h"
#include "core/control/messages.pb.h"
#include "core/control/node_table.h"
#include "core/control/step_history.h"
#include "core/control/traffic.h"
#include "core/settings/settings.h"
#include "core/topology/link_state.h"

namespace weft {

// One direction of a link, as its sending end has measured it.
struct PortView {
  pb::Telemetry::Port counters;  // The latest.
  double load = 0;               // Of the nominal rate, between the last two reports.
  double received_load = 0;      // The same for the other direction, at a host's port.

  // Its true rate over the nominal one, when it last had enough packets waiting to tell.
  double speed = 1;
  double last_measured_speed = 1;
  Instant measured_at;
  Instant slow_since;
  uint64_t backlog_bytes = 0;
  uint64_t backlog_microseconds = 0;

  bool is_slow() const { return speed < 0.8; }
};

// The packets that one host has lost on paths through a link, and when it was last seen to lose
// more.
struct HostLoss {
  Link link;
  uint32_t packets = 0;
  Instant last_rose;
};

// What one host adds to the load of a link.
struct HostLoad {
  uint32_t link = 0;  // See LinkNumbers.
  float load = 0;
};

struct NodeView {
  uint64_t incarnation = 0;
  std::optional<Instant> reported;
  pb::Telemetry telemetry;           // Without the long lists, which are kept in other forms.
  std::map<NodeId, PortView> ports;  // By neighbour.

  // Both as of its last report that was not brief, and in rising order of links.
  std::vector<HostLoss> losses;
  std::vector<HostLoad> traffic;
  uint64_t traffic_number = 0;
  bool is_traffic_known = false;  // That takes two reports.
  bool is_traffic_sampled = false;

  std::optional<Instant> traced;
  pb::Trace trace;
};

struct LinkView {
  LinkState state;
  Instant since;
  NodeId reporter;  // None once it has restarted.
};

// The latest telemetry of every node, and what follows from it, for operators. No host or switch
// acts on it, so it may be late.
class TelemetryStore {
 public:
  // `topology` must outlive it. After that has changed, follow_topology() forgets what is gone.
  TelemetryStore(const Settings& settings, const Topology& topology);
  void follow_topology();

  // For a link that has been repaired.
  void forget_speed(Link link);

  void take_answer(NodeId node, pb::Answer&& answer, Instant now);
  void take_counters(NodeId node, const pb::Telemetry& fresh, Instant now);  // A switch's.
  void note(std::string text, Instant time, Link subject = {}) {
    events_.note({time, std::move(text), subject});
  }

  const NodeView& node(NodeId node) const { return nodes_[node]; }
  const PortView* port(Link link) const;
  std::vector<Link> measured_links() const;

  // Since this store began, by the hosts' own counts. Only where switches are not polled.
  uint64_t bytes_sent_towards(Link link) const;
  const LinkNumbers& link_numbers() const { return link_numbers_; }

  // Links that hosts have ever reported as unwell.
  const std::map<Link, LinkView>& links() const { return links_; }

  // Links that a switch at either end has reported as having no light.
  std::set<Link> dark_links() const;

  // For each of links(), by its bits: how many hosts have lost packets on paths through it, from
  // shortly before its last change on.
  std::unordered_map<uint32_t, int> hosts_that_lost() const;

  const StepHistory& steps() const { return steps_; }
  StepHistory& steps() { return steps_; }
  std::vector<Incident> events() const { return events_.incidents(); }
  std::vector<Incident> events_about(Link cable) const { return events_.incidents_about(cable); }

 private:
  void take_ports(NodeId node, const pb::Telemetry& fresh, Instant now);
  void take_traffic(NodeId host, const pb::Telemetry& fresh);
  void count_received(Link link, const pb::Telemetry::Port& fresh, double seconds, PortView& port);
  void measure_speed(PortView& port, Instant now) const;
  bool has_speed_lapsed(Link link, const PortView& port, Instant now) const;
  void take_links(NodeId node, const pb::Telemetry& fresh, Instant now);
  std::vector<Link> links_reported_by(NodeId node) const;
  void set_reporter(Link link, NodeId node);
  void note_change(const LinkView& view);
  void take_losses(NodeId node, const pb::Telemetry& fresh, Instant now);
  void take_steps(NodeId node, const pb::Telemetry& fresh, Instant now);

  const Shape shape_;
  const Topology& topology_;
  const Rate link_rate_;
  const bool rate_is_known_;
  const uint64_t bytes_to_tell_speed_;

  const LinkNumbers link_numbers_{shape_};

  NodeTable<NodeView> nodes_;
  std::vector<uint64_t> bytes_towards_ = std::vector<uint64_t>(link_numbers_.size());
  std::map<Link, LinkView> links_;
  std::set<std::pair<NodeId, Link>> by_reporter_;
  StepHistory steps_{shape_.hosts()};
  EventLog events_;
};

// Why a host throws away a packet that has arrived. The name is the one that operators see.
struct DiscardReason {
  std::string_view name;
  uint64_t (pb::Telemetry::Discards::*count)() const;
};
inline constexpr DiscardReason kDiscardReasons[] = {
    {"bad_tag", &pb::Telemetry::Discards::bad_tags},
    {"replayed", &pb::Telemetry::Discards::replays},
    {"stale", &pb::Telemetry::Discards::stale},
    {"malformed", &pb::Telemetry::Discards::malformed},
    {"socket_overflow", &pb::Telemetry::Discards::socket_overflows}};

// Whether a link is out of use because it delivers no packets at all, not merely too few.
bool carries_nothing(const LinkState& state);

// Such as "loses 2.1%".
std::string describe_failure(const LinkState& state);
std::string describe_speed(const PortView& port);

}  // namespace weft
