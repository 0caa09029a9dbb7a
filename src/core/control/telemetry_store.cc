#include "core/control/telemetry_store.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "core/control/encoding.h"
#include "core/control/report_scope.h"

namespace weft {
namespace {

constexpr int kPacketsToTellSpeed = 32;
constexpr Duration kLifeOfHostSpeed = 5s;

// Losses this long before a link was marked failed are counted against it, since hosts lose packets
// first and report them later.
constexpr Duration kLossesBeforeVerdict = 5s;

std::optional<LinkState> read_link(const pb::Telemetry::LinkState& in, const Topology& topology) {
  const Link link{read_node(in.from()), read_node(in.to())};
  if (!topology.has_cable(link.from, link.to) ||
      in.condition() > static_cast<uint32_t>(Condition::kBlackholed)) {
    return std::nullopt;
  }
  return LinkState{.link = link,
                   .version = in.version(),
                   .condition = static_cast<Condition>(in.condition()),
                   .relapses = static_cast<uint8_t>(in.relapses()),
                   .loss_in_ten_thousand = static_cast<uint16_t>(in.loss_in_ten_thousand()),
                   .prober = read_node(in.prober()),
                   .rate_in_percent = static_cast<uint8_t>(in.rate_in_percent()),
                   .spares_small_packets = in.spares_small_packets()};
}

// Clear() would keep their memory.
template <typename... Lists>
void free_lists(Lists*... lists) {
  (Lists().Swap(lists), ...);
}

}  // namespace

bool carries_nothing(const LinkState& state) {
  return state.condition == Condition::kBlackholed;
}

std::string describe_failure(const LinkState& state) {
  switch (state.condition) {
    case Condition::kHealthy:
      return state.loss_in_ten_thousand > 0 ? "overflows, so hosts send less by it"
                                            : "is healthy again";
    case Condition::kLossy:
      return fmt::format("loses {:.1f}%", state.loss_in_ten_thousand / 100.0) +
             (state.rate_in_percent < 100
                  ? fmt::format(" and runs at {}% of its rate", state.rate_in_percent)
                  : "");
    case Condition::kBlackholed:
      return state.spares_small_packets ? "loses every full-size packet" : "loses every packet";
    case Condition::kGray:
      return fmt::format("loses {:.2f}%", state.loss_in_ten_thousand / 100.0);
    case Condition::kSlow:
    case Condition::kTooSlow:
      return fmt::format("runs at {}% of its rate", state.rate_in_percent);
  }
  return "";
}

std::string describe_speed(const PortView& port) {
  return fmt::format("runs at {:.0f}% of its rate", port.speed * 100);
}

TelemetryStore::TelemetryStore(const Settings& settings, const Topology& topology)
    : shape_(settings.shape),
      topology_(topology),
      link_rate_(settings.link_rate),
      rate_is_known_(!settings.rate_is_nominal),
      bytes_to_tell_speed_(static_cast<uint64_t>(settings.payload_bytes) * kPacketsToTellSpeed),
      nodes_(shape_),
      events_(topology, shape_) {}

void TelemetryStore::follow_topology() {
  std::erase_if(links_, [&](const auto& entry) {
    return !topology_.has_cable(entry.first.from, entry.first.to);
  });
  std::erase_if(by_reporter_, [&](const auto& entry) { return !links_.contains(entry.second); });
  for (const NodeId node : shape_.nodes()) {
    if (!topology_.contains(node)) nodes_[node] = {};
    std::erase_if(nodes_[node].ports,
                  [&](const auto& entry) { return !topology_.has_cable(node, entry.first); });
  }
}

void TelemetryStore::take_answer(NodeId node, pb::Answer&& answer, Instant now) {
  NodeView& view = nodes_[node];
  if (view.incarnation != answer.incarnation()) {
    if (view.incarnation != 0) note(node.name() + " has restarted", now, {node, {}});
    view = {.incarnation = answer.incarnation()};
    for (const Link link : links_reported_by(node)) set_reporter(link, {});
  }
  if (answer.has_trace()) {
    view.trace = std::move(*answer.mutable_trace());
    view.traced = now;
  }
  if (!answer.has_telemetry()) return;
  take_ports(node, answer.telemetry(), now);
  take_traffic(node, answer.telemetry());
  take_links(node, answer.telemetry(), now);
  take_losses(node, answer.telemetry(), now);
  // On an IP network whose rate was not given, an ideal would make every job seem slow.
  if (shape_.is_hashed() && !rate_is_known_) {
    for (auto& call : *answer.mutable_telemetry()->mutable_finished()) call.clear_ideal_seconds();
  }
  take_steps(node, answer.telemetry(), now);
  pb::Telemetry& kept = view.telemetry = std::move(*answer.mutable_telemetry());
  free_lists(kept.mutable_ports(), kept.mutable_links(), kept.mutable_losses(),
             kept.mutable_traffic_links(), kept.mutable_traffic_bytes());
  view.reported = now;
}

void TelemetryStore::take_counters(NodeId node, const pb::Telemetry& fresh, Instant now) {
  NodeView& view = nodes_[node];
  // A switch that has restarted has been up for less time than has passed since its last answer,
  // give or take that answer's delay.
  const double uptime_before = view.telemetry.uptime_seconds();
  if (view.reported &&
      fresh.uptime_seconds() < std::max(uptime_before, to_seconds(now - *view.reported) - 1)) {
    note(node.name() + " has restarted", now, {node, {}});
    view = {};
  }
  take_ports(node, fresh, now);
  view.telemetry.set_uptime_seconds(fresh.uptime_seconds());
  *view.telemetry.mutable_dark_links() = fresh.dark_links();
  view.reported = now;
}

void TelemetryStore::take_ports(NodeId node, const pb::Telemetry& fresh, Instant now) {
  NodeView& view = nodes_[node];
  const double seconds = fresh.uptime_seconds() - view.telemetry.uptime_seconds();
  for (const pb::Telemetry::Port& counters : fresh.ports()) {
    const Link link{node, read_node(counters.neighbour())};
    if (!topology_.has_cable(link.from, link.to)) continue;
    PortView& port = view.ports[link.to];
    if (view.reported && seconds > 0 && counters.bytes_sent() >= port.counters.bytes_sent()) {
      port.load = static_cast<double>(counters.bytes_sent() - port.counters.bytes_sent()) /
                  seconds / link_rate_.bytes_per_second();
    }
    if (view.reported && seconds > 0) count_received(link, counters, seconds, port);
    port.counters = counters;

    const bool was_slow = port.is_slow();
    if (rate_is_known_) measure_speed(port, now);
    if (was_slow && has_speed_lapsed(link, port, now)) {
      port.speed = 1;
      note(link.name() + " is no longer known to be slow", now, link);
      continue;
    }
    if (port.is_slow() == was_slow) continue;
    port.slow_since = now;
    note(link.name() + (was_slow ? " has its speed back" : " " + describe_speed(port)), now, link);
  }
}

void TelemetryStore::take_traffic(NodeId host, const pb::Telemetry& fresh) {
  NodeView& view = nodes_[host];
  if (fresh.traffic_number() == 0) return;
  const uint64_t seen = std::exchange(view.traffic_number, fresh.traffic_number());
  // The first report may cover any length of time before this store's.
  if (seen == 0 || !(fresh.traffic_seconds() > 0)) return;
  const double load_per_byte = 1 / fresh.traffic_seconds() / link_rate_.bytes_per_second();
  const bool repeats_bytes = fresh.traffic_since() < seen;
  const int count = std::min(fresh.traffic_links_size(), fresh.traffic_bytes_size());
  view.is_traffic_known = true;
  view.is_traffic_sampled = fresh.is_traffic_sampled();
  view.traffic.clear();
  view.traffic.reserve(count);
  for (int index = 0; index < count; ++index) {
    const uint32_t link = fresh.traffic_links(index);
    const uint64_t bytes = fresh.traffic_bytes(index);
    if (link >= link_numbers_.between_switches()) continue;
    const double load = std::min(static_cast<double>(bytes) * load_per_byte, 1e6);
    view.traffic.push_back({link, static_cast<float>(load)});
    if (!repeats_bytes) bytes_towards_[link] += bytes;
  }
}

void TelemetryStore::count_received(Link link, const pb::Telemetry::Port& fresh, double seconds,
                                    PortView& port) {
  const uint64_t before = port.counters.bytes_received();
  const uint64_t received = std::max(fresh.bytes_received(), before) - before;
  port.received_load = static_cast<double>(received) / seconds / link_rate_.bytes_per_second();
  if (const auto last_hop = link_numbers_.of(link.reversed())) {
    bytes_towards_[*last_hop] += received;
  }
}

uint64_t TelemetryStore::bytes_sent_towards(Link link) const {
  const std::optional<size_t> number = link_numbers_.of(link);
  return number ? bytes_towards_[*number] : 0;
}

// A link counts as slow only after two slow measurements in a row, since one stall of the sender
// can spoil one.
void TelemetryStore::measure_speed(PortView& port, Instant now) const {
  const pb::Telemetry::Port& counters = port.counters;
  const uint64_t bytes = counters.backlog_bytes() - port.backlog_bytes;
  const uint64_t microseconds = counters.backlog_microseconds() - port.backlog_microseconds;
  if (bytes < bytes_to_tell_speed_ || microseconds == 0) return;
  const double speed = static_cast<double>(bytes) * 1e6 / static_cast<double>(microseconds) /
                       link_rate_.bytes_per_second();
  port.speed = std::max(speed, std::exchange(port.last_measured_speed, speed));
  port.measured_at = now;
  port.backlog_bytes = counters.backlog_bytes();
  port.backlog_microseconds = counters.backlog_microseconds();
}

// A host that is short of processor time drains its backlog slowly too, and once it is idle it
// cannot measure again. So its reading lasts only if its probes have found the cable unwell.
bool TelemetryStore::has_speed_lapsed(Link link, const PortView& port, Instant now) const {
  if (!link.from.is_host() || now - port.measured_at < kLifeOfHostSpeed) return false;
  return std::ranges::none_of(std::array{link, link.reversed()}, [this](Link direction) {
    const auto seen = links_.find(direction);
    return seen != links_.end() && seen->second.state.condition != Condition::kHealthy;
  });
}

// Several hosts report each link, and the newest state wins. Versions start again if all hosts
// restart, so a host is also believed when it takes back what it said itself, or what one said that
// has restarted since.
void TelemetryStore::take_links(NodeId node, const pb::Telemetry& fresh, Instant now) {
  std::map<Link, LinkView> reported;
  for (const pb::Telemetry::LinkState& in : fresh.links()) {
    if (const std::optional<LinkState> state = read_link(in, topology_)) {
      reported[state->link] = {*state, time_of(in.age_seconds(), now), node};
    }
  }
  for (const NodeId reporter : {node, NodeId()}) {
    for (const Link link : links_reported_by(reporter)) {
      if (fresh.has_more_links() || !is_in_share(link, fresh.scope()) || reported.contains(link)) {
        continue;
      }
      links_.erase(link);
      by_reporter_.erase({reporter, link});
    }
  }
  for (const auto& [link, view] : reported) {
    const auto [entry, is_new] = links_.try_emplace(link, view);
    LinkView& known = entry->second;
    if (known.reporter.is_none()) set_reporter(link, node);
    const bool taken_back = known.reporter == node && known.state.supersedes(view.state);
    if (!is_new && !view.state.supersedes(known.state) && !taken_back) continue;
    const bool same_condition = !is_new && known.state.condition == view.state.condition;
    if (!same_condition) note_change(view);
    if (!same_condition && view.state.condition == Condition::kHealthy) forget_speed(link);
    set_reporter(link, node);
    known = view;
  }
}

std::vector<Link> TelemetryStore::links_reported_by(NodeId node) const {
  std::vector<Link> links;
  for (auto entry = by_reporter_.lower_bound({node, {}});
       entry != by_reporter_.end() && entry->first == node; ++entry) {
    links.push_back(entry->second);
  }
  return links;
}

void TelemetryStore::set_reporter(Link link, NodeId node) {
  by_reporter_.erase({std::exchange(links_.at(link).reporter, node), link});
  by_reporter_.emplace(node, link);
}

void TelemetryStore::note_change(const LinkView& view) {
  const LinkState& state = view.state;
  Incident incident{view.since, state.link.name() + " " + describe_failure(state), state.link};
  if (state.condition == Condition::kHealthy && state.loss_in_ten_thousand == 0) {
    events_.note(state.link, EventLog::LinkChange::kHealed, std::move(incident));
  } else if (carries_nothing(state) && !state.spares_small_packets) {
    events_.note(state.link, EventLog::LinkChange::kDied, std::move(incident));
  } else {
    events_.note(std::move(incident));
  }
}

// A port can tell its speed only while packets wait, which on a mended link may be seldom. So what
// it measured before the hosts cleared the link no longer counts.
void TelemetryStore::forget_speed(Link link) {
  const auto found = nodes_[link.from].ports.find(link.to);
  if (found == nodes_[link.from].ports.end()) return;
  PortView& port = found->second;
  port.speed = port.last_measured_speed = 1;
  port.backlog_bytes = port.counters.backlog_bytes();
  port.backlog_microseconds = port.counters.backlog_microseconds();
}

void TelemetryStore::take_losses(NodeId node, const pb::Telemetry& fresh, Instant now) {
  if (fresh.scope().is_brief()) return;
  std::vector<HostLoss>& losses = nodes_[node].losses;
  const std::vector<HostLoss> earlier = std::exchange(losses, {});
  losses.reserve(fresh.losses_size());
  for (const pb::Telemetry::LinkLoss& in : fresh.losses()) {
    const auto packets = static_cast<uint32_t>(std::min<uint64_t>(in.packets(), UINT32_MAX));
    const Link link = Link::from_bits(in.link());
    const auto old = std::ranges::lower_bound(earlier, link, {}, &HostLoss::link);
    const bool has_risen = old == earlier.end() || old->link != link || packets > old->packets;
    if (packets > 0) losses.push_back({link, packets, has_risen ? now : old->last_rose});
  }
  std::ranges::sort(losses, {}, &HostLoss::link);
}

void TelemetryStore::take_steps(NodeId node, const pb::Telemetry& fresh, Instant now) {
  for (const StepView& step :
       steps_.take_report(node.index(), fresh, nodes_[node].telemetry, now)) {
    note(fmt::format("an operation failed on {}: {}", node.name(), step.error), step.ended,
         {node, {}});
  }
}

const PortView* TelemetryStore::port(Link link) const {
  const std::map<NodeId, PortView>& ports = nodes_[link.from].ports;
  const auto found = ports.find(link.to);
  return found == ports.end() ? nullptr : &found->second;
}

std::vector<Link> TelemetryStore::measured_links() const {
  std::vector<Link> links;
  for (const NodeId node : shape_.nodes()) {
    for (const auto& [neighbour, port] : nodes_[node].ports) links.push_back({node, neighbour});
  }
  return links;
}

// The ends of a cable may disagree if one has stopped answering, so the later report counts.
std::set<Link> TelemetryStore::dark_links() const {
  std::set<Link> links;
  for (const NodeId node : shape_.nodes()) {
    for (const uint32_t bits : nodes_[node].telemetry.dark_links()) {
      const Link link = Link::from_bits(bits);
      if (!topology_.has_cable(link.from, link.to)) continue;
      const NodeId other = link.from == node ? link.to : link.from;
      if (other.is_host() || nodes_[other].reported <= nodes_[node].reported) links.insert(link);
    }
  }
  return links;
}

std::unordered_map<uint32_t, int> TelemetryStore::hosts_that_lost() const {
  std::unordered_map<uint32_t, int> counts;
  std::unordered_map<uint32_t, std::pair<Instant, int*>> wanted;
  for (const auto& [link, seen] : links_) {
    wanted[link.bits()] = {seen.since - kLossesBeforeVerdict, &counts[link.bits()]};
  }
  for (int host = 0; host < shape_.hosts(); ++host) {
    for (const HostLoss& loss : nodes_[NodeId::host(host)].losses) {
      const auto link = wanted.find(loss.link.bits());
      if (link != wanted.end() && loss.last_rose >= link->second.first) ++*link->second.second;
    }
  }
  return counts;
}

}  // namespace weft
