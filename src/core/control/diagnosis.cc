#include "core/control/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "core/control/rank_directory.h"

namespace weft {
namespace {

constexpr size_t kMostAwaited = 16;
constexpr size_t kAwaitedInText = 3;

// A switch counts as failed when most of its cables to other switches are silent.
std::map<NodeId, Instant> failed_switches(const LeaderTerm& term, const Shape& shape, Instant now) {
  std::map<NodeId, std::map<NodeId, Instant>> silent_towards;
  for (const auto& [link, seen] : term.telemetry().links()) {
    if (seen.state.condition != Condition::kSilent || link.touches_host()) continue;
    const NodeId witness = seen.state.witness;
    silent_towards[witness == link.from ? link.to : link.from][witness] = seen.since;
  }
  std::map<NodeId, Instant> failed;
  for (const auto& [node, witnesses] : silent_towards) {
    const size_t cables = node.is_leaf() ? shape.spines : shape.leaves;
    if (2 * witnesses.size() > cables || term.poller().state_of(node).is_silent(now)) {
      failed[node] = witnesses.begin()->second;
    }
  }
  return failed;
}

Problem failed_link(const TelemetryStore& telemetry, const LinkView& seen) {
  const LinkState& state = seen.state;
  std::string text = state.link.name() + " " + describe_failure(state);
  const int hosts = telemetry.hosts_that_lost_on(state.link, seen.since);
  text +=
      hosts > 1 ? fmt::format(", seen by {} hosts", hosts) : ", seen by " + state.witness.name();
  if (state.relapses > 0) text += fmt::format(", has failed {} times running", state.relapses + 1);
  return {ProblemKind::kFailedLink, state.link.name(), text + ", out of use", seen.since};
}

void find_slow_links(const TelemetryStore& telemetry, std::vector<Problem>& problems) {
  for (const Link link : telemetry.measured_links()) {
    const PortView& port = *telemetry.port(link);
    const auto seen = telemetry.links().find(link);
    if (!port.is_slow() || (seen != telemetry.links().end() && seen->second.state.failed())) {
      continue;
    }
    const NodeId host = link.from.is_host() ? link.from : link.to;
    std::string text = link.name() + " " + describe_speed(port);
    if (host.is_host()) text = host.name() + " is slow: " + text;
    problems.push_back({host.is_host() ? ProblemKind::kSlowHost : ProblemKind::kSlowLink,
                        host.is_host() ? host.name() : link.name(), text, port.slow_since});
  }
}

// Some host always enters an operation last. It is reported only if it repeatedly keeps the others
// waiting.
void find_latecomers(const TelemetryStore& telemetry, Instant now, std::vector<Problem>& problems) {
  struct Lateness {
    int steps = 0;
    double seconds = 0;
  };
  std::map<HostId, Lateness> late;
  int recent = 0;
  for (const StepView* step : telemetry.steps_in_order()) {
    if (step->ended < now - 60s || step->hosts < 2 || !step->error.empty()) continue;
    ++recent;
    const double wait = step->longest_seconds - step->shortest_seconds;
    if (wait < 0.3 * step->longest_seconds || wait < 0.01) continue;
    ++late[step->last_to_enter].steps;
    late[step->last_to_enter].seconds += wait;
  }
  for (const auto& [host, lateness] : late) {
    if (lateness.steps < 3 || 2 * lateness.steps <= recent) continue;
    const std::string name = NodeId::host(host).name();
    problems.push_back(
        {ProblemKind::kSlowHost, name,
         fmt::format("{} is slow: it entered {} of the last {} operations last, and "
                     "kept the others waiting {:.0f} ms each time",
                     name, lateness.steps, recent, 1000 * lateness.seconds / lateness.steps)});
  }
}

// One operation, as all the hosts that are in it have reported it.
struct Gathered {
  OpenOperation operation;
  Instant first_report = kNever;
  std::set<HostId> entered;
  std::map<HostId, std::set<uint32_t>> awaited;
  std::map<HostId, std::set<uint32_t>> own_ranks_missing;

  void add(HostId host, const pb::Telemetry::Unfinished& report, const Shape& shape) {
    const double idle = report.idle_seconds();
    operation.idle_seconds = operation.hosts++ == 0 ? idle : std::min(idle, operation.idle_seconds);
    operation.description = report.description();
    operation.bytes_done += report.bytes_done();
    operation.bytes_in_all += report.bytes_in_all();
    entered.insert(host);
    for (const pb::Telemetry::Awaited& other : report.waiting_for()) {
      if (other.host() >= static_cast<uint32_t>(shape.hosts())) continue;
      awaited[other.host()].insert(other.ranks().begin(), other.ranks().end());
    }
    for (const uint32_t rank : report.own_ranks_missing()) own_ranks_missing[host].insert(rank);
  }

  // That a host does not list the operation proves little: it may have finished it, have too many
  // to list, or have been asked before it began.
  bool has_not_entered(HostId host, const TelemetryStore& telemetry) const {
    const NodeView& view = telemetry.node(NodeId::host(host));
    const auto& finished = view.telemetry.finished();
    const auto is_this = [&](const pb::Telemetry::Finished& one) {
      return TelemetryStore::StepKey{one.group(), one.sequence()} == operation.key;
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
    for (const auto& [host, ranks] : awaited) {
      if (own_ranks_missing.contains(host)) continue;
      const WaitReason reason = has_not_entered(host, term.telemetry()) ? WaitReason::kNotEntered
                                                                        : WaitReason::kExchanging;
      const bool silent = term.poller().state_of(NodeId::host(host)).is_silent(now);
      list.push_back({host, silent ? WaitReason::kSilent : reason, ranks});
    }
    std::ranges::stable_sort(list, {}, &Awaited::reason);
    if (!list.empty() && list.front().reason != WaitReason::kExchanging) {
      std::erase_if(list, [](const Awaited& one) { return one.reason == WaitReason::kExchanging; });
    }
    list.resize(std::min(list.size(), kMostAwaited));
    return list;
  }
};

}  // namespace

std::string_view name_of(ProblemKind kind) {
  constexpr std::string_view kNames[] = {"failed_switch", "silent_node", "failed_link", "slow_link",
                                         "slow_host"};
  return kNames[static_cast<int>(kind)];
}

std::string_view name_of(WaitReason reason) {
  constexpr std::string_view kNames[] = {"does not answer", "has not entered it",
                                         "exchanging data"};
  return kNames[static_cast<int>(reason)];
}

std::vector<Problem> diagnose(const LeaderTerm& term, const Shape& shape, Instant now) {
  const TelemetryStore& telemetry = term.telemetry();
  std::vector<Problem> problems;
  const std::map<NodeId, Instant> switches = failed_switches(term, shape, now);
  for (const auto& [node, since] : switches) {
    problems.push_back({ProblemKind::kFailedSwitch, node.name(),
                        node.name() + " has gone silent, seen by its neighbours, out of use",
                        since});
  }
  for (const NodeId node : shape.nodes()) {
    const PollState& state = term.poller().state_of(node);
    const bool expected = node.is_switch() || term.config().has_member(node.index());
    if (!expected || !state.is_silent(now) || switches.contains(node)) continue;
    problems.push_back({ProblemKind::kSilentNode, node.name(), node.name() + " has not answered",
                        state.unanswered_since});
  }
  for (const auto& [link, seen] : telemetry.links()) {
    if (!seen.state.failed() || switches.contains(link.from) || switches.contains(link.to)) {
      continue;
    }
    problems.push_back(failed_link(telemetry, seen));
  }
  find_slow_links(telemetry, problems);
  find_latecomers(telemetry, now, problems);
  std::ranges::stable_sort(problems, {}, &Problem::kind);
  return problems;
}

std::vector<OpenOperation> open_operations(const LeaderTerm& term, const Shape& shape,
                                           Instant now) {
  std::map<TelemetryStore::StepKey, Gathered> gathered;
  for (int index = 0; index < shape.hosts(); ++index) {
    const NodeId host = NodeId::host(index);
    if (term.poller().state_of(host).is_silent(now)) continue;
    const NodeView& view = term.telemetry().node(host);
    for (const auto& report : view.telemetry.unfinished()) {
      // Hosts are asked in turn, so another may have seen it end since.
      const TelemetryStore::StepKey key{report.group(), report.sequence()};
      const StepView* step = term.telemetry().step(key);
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
  for (size_t index = 0; index < std::min(list.size(), kAwaitedInText); ++index) {
    const Awaited& one = list[index];
    std::string who = NodeId::host(one.host).name();
    if (!one.ranks.empty()) {
      who = fmt::format("rank{} {} on {}", one.ranks.size() > 1 ? "s" : "",
                        fmt::join(one.ranks, ","), who);
    }
    parts.push_back(fmt::format("{} ({})", who, name_of(one.reason)));
  }
  return fmt::format("waits for {}{}", fmt::join(parts, ", "),
                     list.size() > kAwaitedInText ? " and more" : "");
}

}  // namespace weft
