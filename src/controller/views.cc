#include "controller/views.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>

#include "config/units.h"
#include "controller/api.h"
#include "core/control/diagnosis.h"
#include "core/control/encoding.h"
#include "core/control/last_paths.h"
#include "core/files/failed_sends.h"
#include "core/steering/path_report.h"
#include "core/wire/segment_list.h"
#include "io/clock.h"

namespace weft {
namespace {

using nlohmann::json;

json problems_view(const LeaderTerm& term, Instant now) {
  json list = json::array();
  for (const Problem& problem : diagnose(term, now)) {
    json entry = {
        {"kind", name_of(problem.kind)}, {"subject", problem.subject}, {"text", problem.text}};
    if (NodeId::parse(problem.subject).value_or(NodeId()).is_host()) entry["is_host"] = true;
    if (problem.since) {
      const double since = unix_time(*problem.since);
      entry["since"] = since;
      entry["text"] = fmt::format("{} since {:%H:%M:%S}", problem.text,
                                  fmt::localtime(static_cast<std::time_t>(since)));
    }
    list.push_back(std::move(entry));
  }
  return list;
}

json failed_links_view(const LeaderTerm& term) {
  json list = json::array();
  for (const auto& [link, seen] : verdicts_on_paths(term)) {
    if (!seen.state.failed()) continue;
    list.push_back({{"link", link.name()},
                    {"condition", name_of(seen.state.condition)},
                    {"loss", seen.state.loss_in_ten_thousand / 1e4},
                    {"prober", seen.state.prober.name()},
                    {"relapses", seen.state.relapses},
                    {"since", unix_time(seen.since)}});
  }
  return list;
}

json operations_view(const LeaderTerm& term, const Shape& shape, Instant now) {
  json list = json::array();
  for (const OpenOperation& operation : open_operations(term, shape, now)) {
    json awaited = json::array();
    for (const Awaited& one : operation.waiting_for) {
      awaited.push_back({{"host", NodeId::host(one.host).name()},
                         {"ranks", one.ranks},
                         {"reason", name_of(one.reason)}});
    }
    list.push_back({{"call", operation.key.name()},
                    {"group", fmt::format("{:016x}", operation.key.group)},
                    {"sequence", operation.key.sequence},
                    {"job", operation.job},
                    {"description", label_of(operation.job, operation.description)},
                    {"hosts", operation.hosts},
                    {"bytes_done", operation.bytes_done},
                    {"bytes_in_all", operation.bytes_in_all},
                    {"idle_s", operation.idle_seconds},
                    {"waiting_for", std::move(awaited)},
                    {"text", describe_wait(operation)}});
  }
  return list;
}

// By reason and then host, since each daemon started. Counts of zero are left out.
json discards_view(const LeaderTerm& term) {
  json reasons = json::object();
  for (const NodeId host : term.poller().hosts()) {
    const pb::Telemetry::Discards& discards = term.telemetry().node(host).telemetry.discards();
    for (const DiscardReason& reason : kDiscardReasons) {
      const uint64_t count = (discards.*reason.count)();
      if (count > 0) reasons[std::string(reason.name)][host.name()] = count;
    }
  }
  return reasons;
}

// By sender: how many sends have failed unseen in the last week, and the latest of them.
json failed_sends_view(const LeaderTerm& term) {
  json senders = json::object();
  for (const NodeId host : term.poller().hosts()) {
    const pb::Telemetry& telemetry = term.telemetry().node(host).telemetry;
    for (const pb::Telemetry::FailedSend& send : telemetry.failed_sends()) {
      senders[host.name()]["count"] = telemetry.failed_sends_in_all();
      senders[host.name()]["of_tenants"] = telemetry.tenants_failed_sends();
      senders[host.name()]["latest"].push_back({{"name", send.name()},
                                                {"to", name_of_receiver(send.receiver())},
                                                {"age_s", send.age_seconds()},
                                                {"error", send.error()}});
    }
  }
  return senders;
}

// The members, and any other hosts that answer, under what each has reported.
std::map<std::string, std::vector<NodeId>> hosts_by(const std::string& (pb::Telemetry::*read)()
                                                        const,
                                                    const LeaderTerm& term, Instant now) {
  std::map<std::string, std::vector<NodeId>> groups;
  for (const NodeId host : term.poller().hosts()) {
    const bool answers = term.liveness(host).answers(now);
    if (!answers && !term.may_be_member(host)) continue;
    const std::string& value = (term.telemetry().node(host).telemetry.*read)();
    groups[answers && !value.empty() ? value : kUnknown].push_back(host);
  }
  return groups;
}

json steps_view(const TelemetryStore& telemetry) {
  json list = json::array();
  for (const StepView* step : telemetry.steps().all()) {
    list.push_back({{"call", step->key.name()},
                    {"job", step->job},
                    {"description", label_of(step->job, step->description)},
                    {"ended", unix_time(step->ended)},
                    {"seconds", step->longest_seconds},
                    {"seconds_after_last_entry", step->shortest_seconds},
                    {"last_to_enter", NodeId::host(step->last_to_enter).name()},
                    {"ideal_s", step->ideal_seconds},
                    {"shared_ideal_s", step->shared_ideal_seconds()},
                    {"hosts", step->hosts},
                    {"error", step->error}});
  }
  return list;
}

// By leaf, and then by the spines of its plane.
json load_view(const LeaderTerm& term, std::span<const NodeId> leaves, const LinkLoads& loads,
               bool upwards) {
  json rows = json::array();
  std::vector<std::vector<NodeId>> spines(term.shape().planes);
  for (const NodeId spine : term.topology().spines()) {
    spines[term.shape().plane_of(spine)].push_back(spine);
  }
  for (const NodeId leaf : leaves) {
    json row = json::array();
    for (const NodeId spine : spines[term.shape().plane_of(leaf)]) {
      row.push_back(or_null(loads.of(upwards ? Link{leaf, spine} : Link{spine, leaf})));
    }
    rows.push_back(std::move(row));
  }
  return rows;
}

// By leaf.
json host_cables_view(const Topology& topology, std::span<const NodeId> leaves,
                      const LinkLoads& loads) {
  json rows = json::array();
  for (const NodeId leaf : leaves) {
    json row = json::array();
    for (const NodeId host : topology.hosts_on(leaf)) {
      row.push_back({{"host", host.name()},
                     {"up", or_null(loads.of({host, leaf}))},
                     {"down", or_null(loads.of({leaf, host}))}});
    }
    rows.push_back(std::move(row));
  }
  return rows;
}

json load_summary_view(const LinkLoads& loads) {
  const std::optional<LinkLoads::Spread> spread = loads.between_switches();
  if (!spread) return nullptr;
  return {{"median", spread->median},
          {"busiest", spread->busiest},
          {"sampled", loads.is_sampled()},
          {"hosts_uncounted", loads.hosts_uncounted()}};
}

json names_view(const std::vector<NodeId>& nodes) {
  json list = json::array();
  for (const NodeId node : nodes) list.push_back(node.name());
  return list;
}

// How many of the leaves and spines, in their order, each plane has.
json planes_view(const LeaderTerm& term) {
  json list = json::array();
  for (int index = 0; index < term.shape().planes; ++index) {
    std::vector<NodeId> switches = term.shape().switches_of(NodeId::plane(index));
    std::erase_if(switches, [&](NodeId node) { return !term.topology().contains(node); });
    if (switches.empty()) continue;
    list.push_back({{"name", NodeId::plane(index).name()},
                    {"leaves", std::ranges::count_if(switches, &NodeId::is_leaf)},
                    {"spines", std::ranges::count_if(switches, &NodeId::is_spine)}});
  }
  return list;
}

json fabric_view(const LeaderTerm& term, const Settings& settings, Instant now) {
  const auto answers = [&](NodeId node) { return term.liveness(node).answers(now); };
  const auto hosts = std::ranges::count_if(term.poller().hosts(), answers);
  const auto switches = std::ranges::count_if(term.topology().switches(), answers);
  return {{"leaves", term.topology().leaves().size()},
          {"spines", term.topology().spines().size()},
          {"is_ip", term.shape().is_hashed()},
          {"planes", planes_view(term)},
          {"leaf_names", names_view(term.topology().leaves())},
          {"spine_names", names_view(term.topology().spines())},
          {"cabling_version", term.topology().version().number},
          {"hosts", term.poller().hosts().size()},
          {"link_rate", format_rate(settings.link_rate)},
          {"knows_rate", !(settings.rate_is_nominal && settings.shape.is_hashed())},
          {"policy", settings.policy},
          {"protocol", term.config().protocol},
          {"hosts_answering", hosts},
          {"switches_polled", term.polls_switches()},
          {"switches_answering", switches}};
}

std::string_view name_of_path_status(uint32_t status) {
  switch (static_cast<PathStatus>(status)) {
    case PathStatus::kInUse:
      return "in use";
    case PathStatus::kSpare:
      return "spare";
    case PathStatus::kResting:
      return "resting";
    case PathStatus::kFailed:
      return "failed";
    case PathStatus::kDrained:
      return "drained";
  }
  return "unknown";
}

// The first and last links from one host to another, in each plane that both have a cable into.
std::vector<std::array<Link, 2>> ends_between(const LeaderTerm& term, HostId from, HostId to) {
  std::vector<std::array<Link, 2>> ends;
  for (const NodeId near : term.topology().neighbours(NodeId::host(from))) {
    for (const NodeId far : term.topology().neighbours(NodeId::host(to))) {
      if (term.shape().plane_of(near) != term.shape().plane_of(far)) continue;
      ends.push_back({Link{NodeId::host(from), near}, Link{far, NodeId::host(to)}});
    }
  }
  return ends;
}

// Hosts that have no way round such links go on trying them, and do not call paths failed.
std::string cut_between(const LeaderTerm& term, HostId from, HostId to) {
  const std::map<Link, LinkView>& links = term.telemetry().links();
  std::vector<std::string> reasons;
  for (const std::array<Link, 2>& ends : ends_between(term, from, to)) {
    const auto* dead = std::ranges::find_if(ends, [&](Link link) {
      return links.contains(link) && carries_nothing(links.at(link).state);
    });
    if (dead == ends.end()) return "";
    reasons.push_back(dead->name() + " " + describe_failure(links.at(*dead).state));
  }
  return fmt::format("{}", fmt::join(reasons, ", and "));
}

// The sender reports its paths to a rack. Those to one host end in that host's own cables.
std::vector<pb::Trace::Path> paths_to_host(const LeaderTerm& term, const pb::Trace& trace,
                                           NodeId host) {
  const std::vector<Link> drained = links_of(term.config().drains, term.shape());
  const std::map<Link, LinkView>& links = term.telemetry().links();
  const std::set<Link> missing = missing_ports(term);
  std::vector<pb::Trace::Path> paths;
  float kept_share = 0;
  for (pb::Trace::Path path : trace.paths()) {
    if (path.switches().empty()) continue;
    const Link last{read_node(*path.switches().rbegin()), host};
    if (!term.topology().has_cable(last.from, host) || missing.contains(last)) continue;
    // With one plane that cable is on every path, and cut_between() speaks of it.
    const bool has_failed =
        term.shape().planes > 1 && links.contains(last) && links.at(last).state.failed();
    if ((has_failed || std::ranges::binary_search(drained, last)) &&
        path.status() != static_cast<uint32_t>(PathStatus::kFailed)) {
      path.set_status(
          static_cast<uint32_t>(has_failed ? PathStatus::kFailed : PathStatus::kDrained));
      path.set_share(0);
    }
    kept_share += path.share();
    paths.push_back(std::move(path));
  }
  for (pb::Trace::Path& path : paths) {
    if (kept_share > 0) path.set_share(path.share() / kept_share);
  }
  return paths;
}

json path_view(const std::vector<NodeId>& nodes) {
  json segments = json::array();
  std::string address = fmt::format("{:x}:{:x}:", kAddressBlock >> 16, kAddressBlock & 0xffff);
  for (const NodeId node : nodes) {
    segments.push_back(node.name());
    address += fmt::format("{:x}:", node.bits());
  }
  return {{"segments", std::move(segments)}, {"address", address + ":"}};
}

}  // namespace

double unix_time(Instant time) {
  const std::chrono::duration<double> wall = std::chrono::system_clock::now().time_since_epoch();
  return wall.count() - to_seconds(clock_now() - time);
}

std::string label_of(const std::string& job, const std::string& description) {
  return job.empty() ? description : job + ": " + description.substr(0, description.rfind(" ("));
}

json controller_view(Controller& controller, NodeId self, Instant now) {
  const LeaderTerm* term = controller.term(now);
  const ControllerState summary = controller.state();
  const char* state = term != nullptr ? "catching up" : "standby";
  if (summary.serving) state = "serving";
  const Status store = controller.store_health();
  return {{"name", self == kReadOnlyController ? "" : self.name()},
          {"state", self == kReadOnlyController ? "down" : state},
          {"serving", summary.serving},
          {"epoch", term != nullptr ? term->config().epoch() : 0},
          {"revision", term != nullptr ? term->config().revision() : 0},
          {"members", summary.members},
          {"hosts_in_sync", summary.hosts_in_sync},
          {"store_error", store ? "" : store.error().message}};
}

json drains_view(const FabricConfig& config) {
  json list = json::array();
  for (const Drain& drain : config.drains) list.push_back(drain.name());
  return list;
}

void hide_file_names(json& status) {
  for (json& sender : status["failed_sends"]) {
    for (json& send : sender["latest"]) {
      send["name"] = "(hidden)";
      send["error"] = "its name and its error are shown only with the operator's token";
    }
  }
}

json status_view(const LeaderTerm& term, const Settings& settings, std::optional<LeafRange> only,
                 Instant now) {
  const Shape& shape = settings.shape;
  const Topology& topology = term.topology();
  const LinkLoads loads(term, now);
  json events = json::array();
  for (const Incident& event : term.telemetry().events()) {
    events.push_back({{"time", unix_time(event.time)}, {"text", event.text}});
  }
  const std::vector<NodeId> all_leaves = topology.leaves();
  std::span<const NodeId> leaves = all_leaves;
  if (only) {
    leaves = leaves.subspan(std::min(only->first, leaves.size()));
    leaves = leaves.first(std::min(only->count, leaves.size()));
  }
  json view = {{"time", unix_time(now)},
               {"fabric", fabric_view(term, settings, now)},
               {"problems", problems_view(term, now)},
               {"failed_links", failed_links_view(term)},
               {"drains", drains_view(term.config())},
               {"discards", discards_view(term)},
               {"failed_sends", failed_sends_view(term)},
               {"release_counts", json::object()},
               {"operations", operations_view(term, shape, now)},
               {"steps", steps_view(term.telemetry())},
               {"events", std::move(events)},
               {"load_summary", load_summary_view(loads)},
               {"load",
                {{"up", load_view(term, leaves, loads, true)},
                 {"down", load_view(term, leaves, loads, false)}}},
               {"host_cables", host_cables_view(topology, leaves, loads)}};
  const auto releases = hosts_by(&pb::Telemetry::release, term, now);
  for (const auto& [release, hosts] : releases) view["release_counts"][release] = hosts.size();
  if (only) return view;
  view["releases"] = view["keys"] = json::object();
  for (const auto& [release, hosts] : releases) view["releases"][release] = names_view(hosts);
  for (const auto& [keys, hosts] : hosts_by(&pb::Telemetry::keys, term, now)) {
    view["keys"][keys] = names_view(hosts);
  }
  return view;
}

json trace_view(const LeaderTerm& term, HostId from, HostId to) {
  const NodeId first_leaf = term.topology().leaf_of(from);
  const NodeId last_leaf = term.topology().leaf_of(to);
  const pb::Trace& trace = term.telemetry().node(NodeId::host(from)).trace;
  json paths = json::array();
  if (first_leaf == last_leaf && trace.paths().empty()) {
    paths.push_back(path_view({first_leaf, NodeId::host(to)}));
    paths.back().update(
        {{"state", "in use"}, {"share", 1.0}, {"delay_s", 0.0}, {"lost_packets", 0}});
  }
  for (const pb::Trace::Path& path : paths_to_host(term, trace, NodeId::host(to))) {
    std::vector<NodeId> nodes;
    for (const uint32_t bits : path.switches()) nodes.push_back(read_node(bits));
    nodes.push_back(NodeId::host(to));
    json entry = path_view(nodes);
    entry.update({{"state", name_of_path_status(path.status())},
                  {"share", path.share()},
                  {"delay_s", std::max(path.delay_seconds(), 0.0F)},
                  {"lost_packets", path.lost_packets()}});
    nodes.insert(nodes.begin(), NodeId::host(from));
    for (size_t next = 1; next < nodes.size(); ++next) {
      const Link link{nodes[next - 1], nodes[next]};
      const auto seen = term.telemetry().links().find(link);
      if (seen == term.telemetry().links().end()) continue;
      const LinkState& state = seen->second.state;
      if (state.condition == Condition::kHealthy) continue;
      if (link.touches_host() && term.shape().planes == 1) continue;  // It is on every path.
      if (state.failed() || !entry.contains("reason")) {
        entry["reason"] = link.name() + " " + describe_failure(state);
      }
    }
    paths.push_back(std::move(entry));
  }
  return {{"from", NodeId::host(from).name()},
          {"to", NodeId::host(to).name()},
          {"destination_is_member", term.config().has_member(to)},
          {"cut", cut_between(term, from, to)},
          {"paths", std::move(paths)}};
}

}  // namespace weft
