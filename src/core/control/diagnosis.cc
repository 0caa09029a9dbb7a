#include "core/control/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <unordered_set>

#include "core/control/latecomers.h"
#include "core/control/mismatches.h"
#include "core/control/order_problems.h"
#include "core/control/rank_directory.h"
#include "core/control/troubled_peers.h"

namespace weft {
namespace {

constexpr size_t kMostAwaited = 16;
constexpr size_t kHostsInText = 3;

// The other ends of a switch's cables that carry nothing, and since when.
using DeadCables = std::map<NodeId, Instant>;

// Whether they are most of the switch's cables to one kind of node.
bool are_most(const DeadCables& dead, const std::vector<NodeId>& neighbours, bool to_hosts) {
  const auto counts = [&](NodeId node) { return node.is_host() == to_hosts; };
  return 2 * std::ranges::count_if(dead, counts, &DeadCables::value_type::first) >
         std::ranges::count_if(neighbours, counts);
}

// Whether the host at one end of a cable has another that is in use.
bool has_other_port(const LeaderTerm& term, Link cable) {
  const auto [host, leaf] = cable.from.is_host() ? cable : cable.reversed();
  const auto works = [&](Link link) {
    const auto seen = term.telemetry().links().find(link);
    return seen == term.telemetry().links().end() || !seen->second.state.failed();
  };
  for (const NodeId other : term.topology().neighbours(host)) {
    if (other != leaf && works({host, other}) && works({other, host})) return true;
  }
  return false;
}

void add_failed_planes(const LeaderTerm& term, Instant now, std::map<NodeId, Instant>& failed) {
  const Shape& shape = term.shape();
  const auto reports = [&](NodeId node) { return !term.liveness(node).is_silent(now); };
  for (int plane = 0; plane < shape.planes && shape.planes > 1; ++plane) {
    const std::vector<NodeId> switches = shape.switches_of(NodeId::plane(plane));
    std::vector<Instant> times;
    bool is_in_use = false;
    for (const NodeId node : switches) {
      if (std::ranges::none_of(term.topology().hosts_on(node), reports)) continue;
      if (failed.contains(node)) times.push_back(failed.at(node));
      is_in_use |= !failed.contains(node);
    }
    if (is_in_use || times.size() < 2) continue;
    const Instant since = failed[NodeId::plane(plane)] = std::ranges::min(times);
    for (const NodeId node : switches) {
      if (!term.topology().contains(node)) continue;
      if (!term.polls_switches() || term.liveness(node).unanswered_polls > 0) {
        failed.emplace(node, since);
      }
    }
  }
}

// Or a failed plane.
std::string describe_failed_switch(const LeaderTerm& term, NodeId node) {
  std::vector<std::string> hosts;
  int spared = 0;
  for (const NodeId leaf : term.shape().switches_of(node)) {
    for (const NodeId host : term.topology().hosts_on(leaf)) {
      if (has_other_port(term, {host, leaf})) {
        ++spared;
      } else {
        hosts.push_back(host.name());
      }
    }
  }
  const std::string text = node.name() + " has gone silent, seen by the hosts, ";
  if (hosts.empty() && spared > 0) {
    return text + fmt::format("and {} of them use only their other ports", spared);
  }
  if (hosts.empty()) return text + "out of use";
  if (hosts.size() > kHostsInText) {
    return text + fmt::format("and has cut off its {} hosts, {} to {},", hosts.size(),
                              hosts.front(), hosts.back());
  }
  return text + fmt::format("and has cut off {}", fmt::join(hosts, ", "));
}

void find_mismatches(const LeaderTerm& term, Instant now, std::vector<Problem>& problems) {
  for (const NodeId host : term.poller().hosts()) {
    const std::string text = describe_mismatch(term, host, now);
    if (text.empty()) continue;
    problems.push_back({ProblemKind::kMismatch, host.name(), host.name() + " " + text});
  }
}

void find_silent_nodes(const LeaderTerm& term, const std::map<NodeId, Instant>& failed, Instant now,
                       std::vector<Problem>& problems) {
  for (const NodeId node : term.expected_nodes()) {
    const Liveness& liveness = term.liveness(node);
    if (!liveness.is_silent(now) || liveness.is_mismatched(now) || failed.contains(node)) continue;
    if (node.is_host() && !term.config().has_member(node.index())) {
      problems.push_back({ProblemKind::kAbsentHost, node.name(),
                          node.name() + " is in the plan, but has never joined: start its daemon"});
      continue;
    }
    problems.push_back({ProblemKind::kSilentNode, node.name(), node.name() + " has not answered",
                        liveness.unanswered_since});
  }
}

// What a host's slow cable is costing, by the last operation there that was large enough to tell.
std::string describe_cost(const TelemetryStore& telemetry, NodeId host, Instant since) {
  const auto& finished = telemetry.node(host).telemetry.finished();
  for (int index = finished.size() - 1; index >= 0; --index) {
    const StepView* step = telemetry.steps().find(CallKey::in(finished[index]));
    if (step == nullptr || step->ended < since || step->ideal_seconds == 0 ||
        !step->error.empty()) {
      continue;
    }
    return fmt::format(", with operations taking {:.2f} times their ideal,",
                       step->own_seconds() / step->ideal_seconds);
  }
  return "";
}

Problem slow_host(const TelemetryStore& telemetry, NodeId host, const std::string& symptom,
                  Instant since) {
  return {ProblemKind::kSlowHost, host.name(),
          host.name() + " is slow: " + symptom + describe_cost(telemetry, host, since), since};
}

// So many `hosts` have lost packets there.
Problem unwell_link(const LeaderTerm& term, const LinkView& seen, bool is_dark, int hosts) {
  const TelemetryStore& telemetry = term.telemetry();
  const LinkState& state = seen.state;
  const std::string name = state.link.name();
  std::string text = name + " " + (is_dark ? "has no light" : describe_failure(state));
  text += hosts > 1 ? fmt::format(", seen by {} hosts", hosts) : ", seen by " + state.prober.name();
  if (state.relapses > 0) text += fmt::format(", has failed {} times running", state.relapses + 1);
  // No path goes round a host's last cable, so it stays in use whatever it loses.
  if (state.condition == Condition::kLossy && state.link.touches_host() && !is_dark &&
      !has_other_port(term, state.link)) {
    const NodeId host = state.link.host_end();
    return {ProblemKind::kFailedLink, name,
            text + ", still in use" + describe_cost(telemetry, host, seen.since), seen.since};
  }
  if (state.failed()) return {ProblemKind::kFailedLink, name, text + ", out of use", seen.since};
  const bool loses = state.condition == Condition::kGray;
  return {loses ? ProblemKind::kLossyLink : ProblemKind::kSlowLink, name, text + ", still in use",
          seen.since};
}

// Hosts say which links are unwell. A switch's light adds the cause, and shows a cable that has
// been pulled while no host was using it.
void find_unwell_links(const LeaderTerm& term, const std::map<NodeId, Instant>& failed,
                       std::vector<Problem>& problems) {
  const TelemetryStore& telemetry = term.telemetry();
  const auto is_explained = [&](Link link) {
    return failed.contains(link.from) || failed.contains(link.to);
  };
  const std::unordered_map<uint32_t, int> losers = telemetry.hosts_that_lost();
  std::set<Link> dark = telemetry.dark_links();
  for (const auto& [link, seen] : verdicts_on_paths(term)) {
    if (seen.state.condition == Condition::kHealthy || is_explained(link)) continue;
    if (seen.state.is_slow_host_cable()) continue;
    problems.push_back(unwell_link(term, seen, dark.erase(link) > 0, losers.at(link.bits())));
  }
  for (const Link link : dark) {
    if (is_explained(link)) continue;
    problems.push_back({ProblemKind::kFailedLink, link.name(), link.name() + " has no light"});
  }
}

void find_overfull_report(const LeaderTerm& term, Instant now, std::vector<Problem>& problems) {
  const int64_t known = std::ranges::count_if(term.telemetry().links(), [](const auto& entry) {
    return entry.second.state.condition != Condition::kHealthy;
  });
  for (const NodeId host : term.poller().hosts()) {
    const int64_t links = term.telemetry().node(host).telemetry.unwell_links() - known;
    if (links <= 0 || term.liveness(host).is_silent(now)) continue;
    problems.push_back({ProblemKind::kFailedLink, "links",
                        fmt::format("{} knows of {} more faulty links than are listed here, which "
                                    "did not fit in its report",
                                    host.name(), links)});
    return;
  }
}

// Probes travel in the priority class, so they cannot find a link whose data queue is stuck. Hosts
// know only the path.
void find_silent_paths(const LeaderTerm& term, const std::map<NodeId, Instant>& failed, Instant now,
                       std::vector<Problem>& problems) {
  std::set<std::string> named;
  for (const NodeId host : term.poller().hosts()) {
    if (term.liveness(host).is_silent(now)) continue;
    for (const auto& path : term.telemetry().node(host).telemetry.silent_paths()) {
      std::vector<std::string> switches;
      bool is_explained = false;
      for (const uint32_t bits : path.switches()) {
        const NodeId node = NodeId::from_bits(static_cast<uint16_t>(bits));
        switches.push_back(node.name());
        is_explained |= failed.contains(node);
      }
      const std::string name = fmt::format("{}", fmt::join(switches, ">"));
      if (is_explained || !named.insert(name).second) continue;
      problems.push_back({ProblemKind::kFailedLink, name,
                          fmt::format("a link of {} passes probes but no data, seen by {}: check "
                                      "the data queues and MTUs of its ports",
                                      name, host.name())});
    }
  }
}

// A port's own timing gives its exact speed, so it takes the place of the hosts' estimate.
void find_slow_links(const LeaderTerm& term, std::vector<Problem>& problems) {
  const TelemetryStore& telemetry = term.telemetry();
  const std::vector<Link> drained = links_of(term.config().drains, term.shape());
  for (const Link link : telemetry.measured_links()) {
    const PortView& port = *telemetry.port(link);
    const auto seen = telemetry.links().find(link);
    if (!port.is_slow() || (seen != telemetry.links().end() && seen->second.state.failed())) {
      continue;
    }
    std::erase_if(problems, [&](const Problem& other) {
      return other.kind == ProblemKind::kSlowLink && other.subject == link.name();
    });
    std::string text = link.name() + " " + describe_speed(port);
    if (std::ranges::binary_search(drained, link)) text += ", or did before it was drained";
    problems.push_back(link.touches_host()
                           ? slow_host(telemetry, link.host_end(), text, port.slow_since)
                           : Problem{ProblemKind::kSlowLink, link.name(), text, port.slow_since});
  }
}

// A host's own finding is about both directions, so it counts only where no port has told which.
void find_slow_host_cables(const TelemetryStore& telemetry, std::vector<Problem>& problems) {
  for (const auto& [link, seen] : telemetry.links()) {
    if (!seen.state.is_slow_host_cable()) continue;
    const auto [host, leaf] = link.from.is_host() ? link : link.reversed();
    if (std::ranges::count(problems, host.name(), &Problem::subject) > 0) continue;
    const std::string symptom =
        fmt::format("its cable {}-{} {}", host.name(), leaf.name(), describe_failure(seen.state));
    problems.push_back(slow_host(telemetry, host, symptom, seen.since));
  }
}

// Such a host is in no operation, so whatever made it seem slow is past.
void acquit_hosts_that_are_shut_out(const LeaderTerm& term, Instant now,
                                    std::vector<Problem>& problems) {
  for (const NodeId host : term.poller().hosts()) {
    if (!term.liveness(host).is_silent(now) || !term.liveness(host).is_mismatched(now)) continue;
    std::erase_if(problems, [&](const Problem& problem) {
      return problem.kind == ProblemKind::kSlowHost && problem.subject == host.name();
    });
  }
}

// One operation, as all the hosts that are in it have reported it.
struct Gathered {
  OpenOperation operation;
  Instant first_report = kNever;
  std::unordered_set<HostId> entered;
  std::map<HostId, const pb::Telemetry::Awaited*> awaited;  // All hosts that know its ranks agree.
  std::map<HostId, std::set<uint32_t>> own_ranks_missing;

  void add(HostId host, const pb::Telemetry::Unfinished& report, const Shape& shape) {
    const double idle = report.idle_seconds();
    operation.idle_seconds = operation.hosts++ == 0 ? idle : std::min(idle, operation.idle_seconds);
    operation.description = report.description();
    if (operation.job.empty()) operation.job = report.job();
    operation.bytes_done += report.bytes_done();
    operation.bytes_in_all += report.bytes_in_all();
    entered.insert(host);
    for (const pb::Telemetry::Awaited& other : report.waiting_for()) {
      if (other.host() >= static_cast<uint32_t>(shape.hosts())) continue;
      const pb::Telemetry::Awaited*& known = awaited[other.host()];
      if (known == nullptr || !other.ranks().empty()) known = &other;
    }
    for (const uint32_t rank : report.own_ranks_missing()) own_ranks_missing[host].insert(rank);
  }

  // That a host does not list the operation proves little: it may have finished it, have too many
  // to list, or have been asked before it began.
  bool has_not_entered(HostId host, const TelemetryStore& telemetry) const {
    const NodeView& view = telemetry.node(NodeId::host(host));
    const auto& finished = view.telemetry.finished();
    const auto is_this = [&](const pb::Telemetry::Finished& one) {
      return CallKey::in(one) == operation.key;
    };
    return !entered.contains(host) && operation.idle_seconds >= 0.1 &&
           view.reported >= first_report - from_seconds(operation.idle_seconds / 2) &&
           view.telemetry.unfinished_size() < kMostOperationsReported &&
           std::none_of(finished.begin(), finished.end(), is_this);
  }

  std::vector<Awaited> culprits(const LeaderTerm& term, Instant now) const {
    std::vector<Awaited> list;
    for (const auto& [host, ranks] : own_ranks_missing) {
      list.push_back({host, WaitReason::kNotEntered, ranks});
    }
    for (const auto& [host, report] : awaited) {
      if (own_ranks_missing.contains(host)) continue;
      const WaitReason reason = has_not_entered(host, term.telemetry()) ? WaitReason::kNotEntered
                                                                        : WaitReason::kExchanging;
      const bool silent = term.poller().state_of(NodeId::host(host)).liveness.is_silent(now);
      list.push_back({host, silent ? WaitReason::kSilent : reason});
    }
    std::ranges::stable_sort(list, {}, &Awaited::reason);
    if (!list.empty() && list.front().reason != WaitReason::kExchanging) {
      std::erase_if(list, [](const Awaited& one) { return one.reason == WaitReason::kExchanging; });
    }
    list.resize(std::min(list.size(), kMostAwaited));
    for (Awaited& one : list) {
      if (own_ranks_missing.contains(one.host)) continue;
      const auto& ranks = awaited.at(one.host)->ranks();
      one.ranks = {ranks.begin(), ranks.end()};
    }
    return list;
  }
};

}  // namespace

std::string_view name_of(ProblemKind kind) {
  constexpr std::string_view kNames[] = {
      "drain_in_use", "failed_plane", "failed_switch", "mismatch",  "silent_node",
      "failed_link",  "lossy_link",   "slow_link",     "slow_host", "absent_host"};
  return kNames[static_cast<int>(kind)];
}

std::string_view name_of(WaitReason reason) {
  constexpr std::string_view kNames[] = {"does not answer", "has not entered it",
                                         "exchanging data"};
  return kNames[static_cast<int>(reason)];
}

std::map<Link, LinkView> verdicts_on_paths(const LeaderTerm& term) {
  const Topology& topology = term.topology();
  std::map<Link, LinkView> verdicts = term.telemetry().links();
  std::erase_if(verdicts, [&](const auto& entry) {
    const Link link = entry.first;
    if (link.touches_host()) return false;
    const auto [leaf, spine] = link.from.is_leaf() ? link : link.reversed();
    return topology.neighbours(spine).size() < 2 ||
           std::ranges::none_of(topology.neighbours(leaf), &NodeId::is_host);
  });
  return verdicts;
}

std::map<NodeId, Instant> failed_switches(const LeaderTerm& term, Instant now) {
  std::map<NodeId, DeadCables> dead_cables;
  for (const auto& [link, seen] : verdicts_on_paths(term)) {
    if (!carries_nothing(seen.state)) continue;
    dead_cables[link.from][link.to] = dead_cables[link.to][link.from] = seen.since;
  }
  std::map<NodeId, Instant> failed;
  for (const auto& [node, dead] : dead_cables) {
    if (!node.is_switch() || !term.topology().contains(node)) continue;
    // Where switches are not polled, the hosts' word is all that there is.
    if (term.polls_switches() && term.liveness(node).unanswered_polls == 0) continue;
    const std::vector<NodeId>& neighbours = term.topology().neighbours(node);
    const bool has_lost_a_switch =
        std::ranges::any_of(dead, &NodeId::is_switch, &DeadCables::value_type::first);
    if (are_most(dead, neighbours, /*to_hosts=*/false) ||
        are_most(dead, neighbours, /*to_hosts=*/true) ||
        (has_lost_a_switch && term.liveness(node).is_silent(now))) {
      failed[node] = std::ranges::min_element(dead, {}, &DeadCables::value_type::second)->second;
    }
  }
  add_failed_planes(term, now, failed);
  return failed;
}

bool is_in_failed_plane(NodeId node, const std::map<NodeId, Instant>& failed, const Shape& shape) {
  return node.is_switch() && failed.contains(NodeId::plane(shape.plane_of(node)));
}

std::vector<Problem> diagnose(const LeaderTerm& term, Instant now) {
  const TelemetryStore& telemetry = term.telemetry();
  std::vector<Problem> problems;
  const std::map<NodeId, Instant> switches = failed_switches(term, now);
  for (const auto& [node, since] : switches) {
    if (is_in_failed_plane(node, switches, term.shape())) continue;
    problems.push_back({node.is_plane() ? ProblemKind::kFailedPlane : ProblemKind::kFailedSwitch,
                        node.name(), describe_failed_switch(term, node), since});
  }
  find_order_problems(term, now, problems);
  find_mismatches(term, now, problems);
  find_silent_nodes(term, switches, now, problems);
  find_overfull_report(term, now, problems);
  find_unwell_links(term, switches, problems);
  find_silent_paths(term, switches, now, problems);
  find_troubled_ends(troubled_pairs(term, now), term.shape(), problems);
  find_slow_links(term, problems);
  find_slow_host_cables(telemetry, problems);
  // Beside a slow cable, hosts do not finish together, and an early finisher would seem late.
  if (std::ranges::count(problems, ProblemKind::kSlowHost, &Problem::kind) == 0) {
    for (const Latecomer& late : find_latecomers(telemetry.steps(), now)) {
      const std::string name = NodeId::host(late.host).name();
      problems.push_back({ProblemKind::kSlowHost, name, name + " is slow: " + late.evidence});
    }
  }
  acquit_hosts_that_are_shut_out(term, now, problems);
  std::ranges::stable_sort(problems, {}, &Problem::kind);
  return problems;
}

std::vector<OpenOperation> open_operations(const LeaderTerm& term, const Shape& shape,
                                           Instant now) {
  std::map<CallKey, Gathered> gathered;
  for (int index = 0; index < shape.hosts(); ++index) {
    const NodeId host = NodeId::host(index);
    if (term.poller().state_of(host).liveness.is_silent(now)) continue;
    const NodeView& view = term.telemetry().node(host);
    for (const auto& report : view.telemetry.unfinished()) {
      // Hosts are asked in turn, so another may have seen it end since.
      const CallKey key = CallKey::in(report);
      const StepView* step = term.telemetry().steps().find(key);
      if (step != nullptr && step->ended > view.reported) continue;
      Gathered& one = gathered[key];
      one.first_report = std::min(one.first_report, *view.reported);
      one.add(host.index(), report, shape);
    }
  }
  std::vector<OpenOperation> operations;
  for (auto& [key, one] : gathered) {
    one.operation.key = key;
    one.operation.waiting_for = one.culprits(term, now);
    operations.push_back(std::move(one.operation));
  }
  std::ranges::stable_sort(operations, std::greater(), &OpenOperation::idle_seconds);
  return operations;
}

std::string describe_wait(const OpenOperation& operation) {
  const std::vector<Awaited>& list = operation.waiting_for;
  if (list.empty()) return "is under way";
  if (list.front().reason == WaitReason::kExchanging && operation.idle_seconds < 1) {
    return "is under way";
  }
  std::vector<std::string> parts;
  for (size_t index = 0; index < std::min(list.size(), kHostsInText); ++index) {
    const Awaited& one = list[index];
    std::string who = NodeId::host(one.host).name();
    if (!one.ranks.empty()) {
      who = fmt::format("rank{} {} on {}", one.ranks.size() > 1 ? "s" : "",
                        fmt::join(one.ranks, ","), who);
    }
    parts.push_back(fmt::format("{} ({})", who, name_of(one.reason)));
  }
  return fmt::format("waits for {}{}", fmt::join(parts, ", "),
                     list.size() > kHostsInText ? " and more" : "");
}

}  // namespace weft
