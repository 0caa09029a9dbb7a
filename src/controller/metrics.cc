#include "controller/metrics.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/control/diagnosis.h"
#include "core/control/last_paths.h"
#include "core/control/mismatches.h"

namespace weft {
namespace {

constexpr size_t kMostHostsWithoutParts = 2048;

// Every label's value is a name that we made or checked, so none needs escaping.
class Exposition {
 public:
  void family(std::string_view name, std::string_view help) {
    name_ = name;
    fmt::format_to(std::back_inserter(text_), "# HELP weft_{0} {1}\n# TYPE weft_{0} {2}\n", name,
                   help, name.ends_with("_total") ? "counter" : "gauge");
  }

  void sample(std::string_view labels, double value) {
    fmt::format_to(std::back_inserter(text_), "weft_{}{} {}\n", name_, labels, value);
  }

  void single(std::string_view name, std::string_view help, double value) {
    family(name, help);
    sample("", value);
  }

  std::string take() { return std::move(text_); }

 private:
  std::string_view name_;
  std::string text_;
};

std::string labels_of(Link link) {
  return fmt::format(R"({{link="{}"}})", link.name());
}

std::string labels_of(NodeId node) {
  return fmt::format(R"({{node="{}"}})", node.name());
}

template <typename Message>
struct Counter {
  const char* name;
  const char* help;
  uint64_t (Message::*read)() const;
};

void write_traffic(Exposition& out, const LeaderTerm& term, const std::vector<NodeId>& switches) {
  const TelemetryStore& telemetry = term.telemetry();
  std::vector<Link> counted;
  for (const NodeId node : switches) {
    for (const auto& [far, port] : telemetry.node(node).ports) counted.push_back({node, far});
  }
  out.family("link_sent_bytes_total",
             "Bytes that a switch has sent on a link or, where switches are not polled, that hosts "
             "have sent towards it.");
  for (const Link link : counted) {
    out.sample(labels_of(link), static_cast<double>(telemetry.port(link)->counters.bytes_sent()));
  }
  if (!term.polls_switches()) {
    for (const NodeId node : switches) {
      for (const NodeId far : term.topology().neighbours(node)) {
        const Link link{node, far};
        out.sample(labels_of(link), static_cast<double>(telemetry.bytes_sent_towards(link)));
      }
    }
  }
  out.family("link_dropped_packets_total",
             "Packets that a switch dropped because the queue was full.");
  for (const Link link : counted) {
    out.sample(labels_of(link),
               static_cast<double>(telemetry.port(link)->counters.packets_dropped()));
  }
}

void write_links(Exposition& out, const LeaderTerm& term) {
  const TelemetryStore& telemetry = term.telemetry();
  const std::map<Link, LinkView> verdicts = verdicts_on_paths(term);
  out.family("link_speed_ratio", "True over nominal rate, for links that are slow.");
  for (const Link link : telemetry.measured_links()) {
    if (telemetry.port(link)->is_slow()) out.sample(labels_of(link), telemetry.port(link)->speed);
  }
  for (const auto& [link, seen] : verdicts) {
    const Condition condition = seen.state.condition;
    const bool is_slow = condition == Condition::kSlow || condition == Condition::kTooSlow;
    const PortView* port = telemetry.port(link);
    if (is_slow && (port == nullptr || !port->is_slow())) {
      out.sample(labels_of(link), seen.state.rate_in_percent / 100.0);
    }
  }
  out.family("link_failed", "1 while hosts avoid a link. Only for links that have ever failed.");
  for (const auto& [link, seen] : verdicts) {
    out.sample(labels_of(link), seen.state.failed());
  }
  out.family("link_loss_ratio",
             "The share of packets that a link loses, whether failed or in use.");
  for (const auto& [link, seen] : verdicts) {
    if (seen.state.condition == Condition::kHealthy) continue;
    out.sample(labels_of(link), seen.state.loss_in_ten_thousand / 1e4);
  }
  out.family("link_dark", "1 for each link that a switch reports as having no light.");
  for (const Link link : telemetry.dark_links()) out.sample(labels_of(link), 1);
  out.family("link_relapses", "How often a link has failed soon after coming back.");
  for (const auto& [link, seen] : verdicts) {
    out.sample(labels_of(link), seen.state.relapses);
  }
  out.family("drained", "1 for each link, switch or plane that an operator has drained.");
  for (const Drain& drain : term.config().drains) {
    out.sample(fmt::format(R"({{target="{}"}})", drain.name()), 1);
  }
}

void write_failed_switches(Exposition& out, const LeaderTerm& term, Instant now) {
  const std::map<NodeId, Instant> failed = failed_switches(term, now);
  out.family("switch_failed", "1 while a switch is silent and hosts have given up on its links.");
  for (const NodeId node : term.topology().switches()) {
    out.sample(labels_of(node), failed.contains(node));
  }
  const Shape& shape = term.shape();
  out.family("plane_failed", "1 while one of several planes has lost all its leaves.");
  for (int plane = 0; plane < shape.planes; ++plane) {
    out.sample(labels_of(NodeId::plane(plane)), failed.contains(NodeId::plane(plane)));
  }
  out.family("switch_of_failed_plane", "1 while a failed plane explains a switch's failure.");
  for (const NodeId node : term.topology().switches()) {
    out.sample(labels_of(node), is_in_failed_plane(node, failed, shape));
  }
  out.family("link_of_failed_switch", "1 while a failed switch explains a link's failure.");
  for (const auto& [link, seen] : verdicts_on_paths(term)) {
    out.sample(labels_of(link), failed.contains(link.from) || failed.contains(link.to));
  }
}

void write_counters(Exposition& out, const LeaderTerm& term, const std::vector<NodeId>& nodes) {
  using Counters = pb::Telemetry::Transport;
  const Counter<Counters> counters[] = {
      {"host_sent_bytes_total", "Application bytes sent.", &Counters::bytes_sent},
      {"host_received_bytes_total", "Application bytes received.", &Counters::bytes_received},
      {"host_data_packets_total", "Data packets sent.", &Counters::data_packets},
      {"host_retransmitted_packets_total", "Data packets sent again.",
       &Counters::retransmitted_packets},
      {"host_dropped_packets_total", "Lost data packets that were put down to full queues.",
       &Counters::dropped_packets},
      {"host_duplicate_packets_total", "Data packets received twice.",
       &Counters::duplicate_packets},
      {"host_rejected_packets_total", "Packets that were malformed or for no stream.",
       &Counters::rejected_packets},
      {"host_lost_packets_total", "Data packets given up for lost.", &Counters::lost_packets},
      {"host_shed_messages_total", "Control messages not sent because a host's queue was full.",
       &Counters::shed_messages},
      {"host_succeeded_operations_total", "Operations that succeeded.",
       &Counters::operations_succeeded},
      {"host_failed_operations_total", "Operations that failed.", &Counters::operations_failed}};
  for (const Counter<Counters>& counter : counters) {
    out.family(counter.name, counter.help);
    for (const NodeId node : nodes) {
      const pb::Telemetry& telemetry = term.telemetry().node(node).telemetry;
      if (!telemetry.has_transport()) continue;
      out.sample(labels_of(node), static_cast<double>((telemetry.transport().*counter.read)()));
    }
  }
  out.family("host_discarded_packets_total",
             "Packets that arrived and were thrown away, by reason.");
  for (const NodeId node : nodes) {
    const pb::Telemetry& telemetry = term.telemetry().node(node).telemetry;
    if (!telemetry.has_discards()) continue;
    for (const DiscardReason& reason : kDiscardReasons) {
      out.sample(fmt::format(R"({{node="{}",reason="{}"}})", node.name(), reason.name),
                 static_cast<double>((telemetry.discards().*reason.count)()));
    }
  }
}

void write_nodes(Exposition& out, const LeaderTerm& term, Instant now) {
  out.family("node_up", "Whether a switch or a host of the plan answers the controller.");
  for (const NodeId node : term.expected_nodes()) {
    out.sample(labels_of(node), !term.liveness(node).is_silent(now));
  }
  out.family("host_mismatch", "Whether a host has another key, cluster file or protocol.");
  for (const NodeId host : term.poller().hosts()) {
    out.sample(labels_of(host), !describe_mismatch(term, host, now).empty());
  }
}

void write_operations(Exposition& out, const LeaderTerm& term, const Shape& shape, Instant now) {
  const std::vector<OpenOperation> open = open_operations(term, shape, now);
  out.single("unfinished_operations", "Operations in progress.", static_cast<double>(open.size()));
  out.single("longest_stall_seconds", "The longest that any of them has made no progress.",
             open.empty() ? 0 : open.front().idle_seconds);

  double seconds = 0;
  double ideal = 0;
  std::map<std::string, std::pair<double, double>> by_job;
  for (const StepView* step : term.telemetry().steps().of_last_minute(now)) {
    if (!step->error.empty() || !step->is_sampled || step->ideal_seconds == 0) continue;
    seconds += step->own_seconds();
    ideal += step->ideal_seconds;
    if (step->job.empty()) continue;
    by_job[step->job].first += step->own_seconds();
    by_job[step->job].second += step->ideal_seconds;
  }
  out.single("recent_step_seconds",
             "Time that a sample of the last minute's operations took once all had entered. Those "
             "of a job that overlap share their time, and the smallest are left out.",
             seconds);
  out.single("recent_step_ideal_seconds", "Time that their bytes need at the hosts' link rate.",
             ideal);
  out.family("job_slowdown_ratio",
             "A named job's recent operations' time over their ideal, leaving out the smallest.");
  for (const auto& [job, times] : by_job) {
    // Prometheus keeps the label `job` for itself.
    out.sample(fmt::format(R"({{job_name="{}"}})", job), times.first / times.second);
  }
}

bool has_parts(const LeaderTerm& term) {
  return term.poller().hosts().size() > kMostHostsWithoutParts;
}

}  // namespace

std::string write_metrics(Controller& controller, const Settings& settings,
                          size_t controller_problems, Instant now) {
  const LeaderTerm* term = controller.term(now);
  const ControllerState summary = controller.state();
  Exposition out;
  out.single("controller_serving", "Whether this controller leads and has caught up.",
             summary.serving);
  out.single("controller_store_up", "Whether it can use SQLite or etcd.",
             controller.store_health().ok());
  if (!summary.serving) return out.take();
  out.single("controller_epoch", "Rises with every restart or takeover.", term->config().epoch());
  out.single("controller_problems", "Standbys that could not take over, and a second leader.",
             static_cast<double>(controller_problems));
  out.single("protocol_version", "The version that the fabric speaks.", term->config().protocol);
  out.single("members", "Hosts that have joined.", summary.members);
  out.single("members_in_sync", "Members that hold the newest path set.", summary.hosts_in_sync);
  out.single("link_rate_bytes_per_second", "The nominal rate of every link.",
             settings.link_rate.bytes_per_second());
  out.single(
      "metrics_parts",
      "How many pages /metrics?part=N have the counters of links and hosts, or 0 if this one has.",
      has_parts(*term) ? kMetricsParts : 0);
  if (!has_parts(*term)) {
    write_traffic(out, *term, term->topology().switches());
    write_counters(out, *term, term->poller().hosts());
  }
  write_links(out, *term);
  const auto& drains = term->config().drains;
  out.single("drain_in_use", "1 while some hosts have no path left but a drained one.",
             !drains.empty() && LastPaths(*term, now).find_through(drains).has_value());
  write_failed_switches(out, *term, now);
  write_nodes(out, *term, now);
  write_operations(out, *term, settings.shape, now);
  return out.take();
}

std::string write_metrics_part(Controller& controller, size_t part, Instant now) {
  const LeaderTerm* term = controller.term(now);
  if (term == nullptr || !term->is_serving() || !has_parts(*term)) return {};
  const auto within_part = [part](std::vector<NodeId> nodes) {
    std::erase_if(nodes, [part](NodeId node) { return node.index() % kMetricsParts != part; });
    return nodes;
  };
  Exposition out;
  write_traffic(out, *term, within_part(term->topology().switches()));
  write_counters(out, *term, within_part(term->poller().hosts()));
  return out.take();
}

}  // namespace weft
