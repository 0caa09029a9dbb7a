// What a host tells the controller, for operators.

#include <algorithm>
#include <map>
#include <set>

#include "core/control/call_key.h"
#include "core/control/call_reports.h"
#include "core/control/messages.pb.h"
#include "core/control/scoped_reports.h"
#include "core/node/host.h"
#include "core/transport/transport.h"

namespace weft {
namespace {

// An answer is one datagram.
constexpr size_t kMostLossyLinks = 96;
constexpr size_t kMostAwaitedHosts = 8;
constexpr size_t kMostRanks = 16;
constexpr int kMostSilentPaths = 16;
constexpr int kMostTroubledPeers = 32;
constexpr size_t kMostFailedSends = 4;

void report_backlog(const BacklogMeter& backlog, pb::Telemetry::Port& out) {
  out.set_backlog_bytes(backlog.bytes);
  out.set_backlog_microseconds(backlog.time / 1us);
}

void report_counters(const TransportCounters& counters, pb::Telemetry& telemetry) {
  pb::Telemetry::Transport& out = *telemetry.mutable_transport();
  out.set_data_packets(counters.data_packets);
  out.set_retransmitted_packets(counters.retransmitted_packets);
  out.set_dropped_packets(counters.dropped_packets);
  out.set_lost_packets(counters.lost_packets);
  out.set_bytes_sent(counters.bytes_sent);
  out.set_bytes_received(counters.bytes_received);
  out.set_duplicate_packets(counters.duplicate_packets);
  out.set_rejected_packets(counters.rejected_packets);
  out.set_shed_messages(counters.shed_messages);
}

void report_discards(const Discards& discards, uint64_t stale, pb::Telemetry::Discards& out) {
  out.set_malformed(discards.malformed);
  out.set_bad_tags(discards.bad_tags);
  out.set_replays(discards.replays);
  out.set_stale(stale);
  out.set_socket_overflows(discards.socket_overflows);
}

void report_failed_sends(const FailedSends& failures, Instant now, pb::Telemetry& telemetry) {
  auto recent = failures.recent(now);
  telemetry.set_failed_sends_in_all(recent.size());
  telemetry.set_tenants_failed_sends(std::ranges::count_if(
      recent, [&](const auto& each) { return !failures.is_operators_to_clear(*each.first); }));
  recent.resize(std::min(recent.size(), kMostFailedSends));
  for (const auto& [send, age] : recent) {
    pb::Telemetry::FailedSend& out = *telemetry.add_failed_sends();
    out.set_name(send->name);
    out.set_receiver(failures.receiver_to_show(*send));
    out.set_age_seconds(static_cast<float>(to_seconds(age)));
    out.set_error(send->error.message);
  }
}

void report_losses(const std::vector<TroubledPath>& paths, size_t most, pb::Telemetry& telemetry) {
  std::map<Link, uint64_t> by_link;
  for (const TroubledPath& troubled : paths) {
    if (troubled.lost_packets == 0) continue;
    for (const Link link : troubled.path.links()) by_link[link] += troubled.lost_packets;
  }
  std::vector<std::pair<Link, uint64_t>> losses(by_link.begin(), by_link.end());
  std::ranges::stable_sort(losses, std::greater(), &std::pair<Link, uint64_t>::second);
  losses.resize(std::min(losses.size(), most));
  for (const auto& [link, packets] : losses) {
    pb::Telemetry::LinkLoss& out = *telemetry.add_losses();
    out.set_link(link.bits());
    out.set_packets(packets);
  }
}

void report_troubled_peers(std::vector<TroubledPeer> peers, pb::Telemetry& telemetry) {
  std::ranges::stable_sort(peers, std::greater(), [](const TroubledPeer& peer) {
    return std::pair(peer.loss, peer.silent_paths);
  });
  std::set<HostId> reported;  // Each by its worst lane.
  for (const auto& [host, silent_paths, loss] : peers) {
    if (std::ssize(reported) == kMostTroubledPeers || !reported.insert(host).second) continue;
    pb::Telemetry::TroubledPeer& out = *telemetry.add_troubled_peers();
    out.set_host(host);
    out.set_silent_paths(silent_paths);
    out.set_loss_in_ten_thousand(static_cast<uint32_t>(loss * 10'000));
  }
}

void report_silent_paths(HostId self, const std::vector<TroubledPath>& paths, const Timing& timing,
                         Instant now, pb::Telemetry& telemetry) {
  std::set<std::vector<NodeId>> reported;  // Several lanes may have found one.
  for (const auto& [path, lost_packets, silence, to_host] : paths) {
    if (!silence || !silence->is_news(timing, now)) continue;
    if (telemetry.silent_paths_size() == kMostSilentPaths) continue;
    std::vector<NodeId> nodes;
    if (to_host) nodes.push_back(NodeId::host(self));
    for (size_t hop = 0; hop < path.length(); ++hop) nodes.push_back(path.switches[hop]);
    if (to_host) nodes.push_back(NodeId::host(*to_host));
    if (!reported.insert(nodes).second) continue;
    pb::Telemetry::SilentPath& out = *telemetry.add_silent_paths();
    for (const NodeId node : nodes) out.add_switches(node.bits());
  }
}

pb::Telemetry::Unfinished& add_unfinished(const OperationReport& operation,
                                          pb::Telemetry& telemetry) {
  pb::Telemetry::Unfinished& out = *telemetry.add_unfinished();
  out.set_group(operation.id.group);
  out.set_sequence(folded(operation.id.sequence));
  out.set_description(operation.description);
  out.set_bytes_done(operation.bytes_done);
  out.set_bytes_in_all(operation.bytes_in_all);
  out.set_idle_seconds(static_cast<float>(to_seconds(operation.since_progress)));
  return out;
}

void add_awaited(HostId host, std::vector<int> ranks, pb::Telemetry::Unfinished& out) {
  ranks.resize(std::min(ranks.size(), kMostRanks));
  pb::Telemetry::Awaited& awaited = *out.add_waiting_for();
  awaited.set_host(host);
  awaited.mutable_ranks()->Add(ranks.begin(), ranks.end());
}

template <typename Report>
std::vector<Report> longest_idle(std::vector<Report> reports) {
  std::ranges::stable_sort(reports, std::greater(), &Report::since_progress);
  reports.resize(std::min<size_t>(reports.size(), kMostOperationsReported));
  return reports;
}

// What stands for the status of all its paths, if a plane is out of use for a whole rack.
std::optional<PathStatus> status_of_cables(PathTable& table, const Shape& shape, int rack) {
  Grade best = Grade::kNone;
  for (int position = 0; position < shape.hosts_per_leaf; ++position) {
    best = std::min(best, table.grade(shape.host_at(rack, position)));
  }
  if (best < Grade::kDrained) return std::nullopt;
  return best == Grade::kDrained ? PathStatus::kDrained : PathStatus::kFailed;
}

void trace_plane(const PathTable& table, LeafId leaf, std::optional<PathStatus> of_cables,
                 double share, pb::Trace& trace) {
  const std::vector<Path> routes = table.path_set().to_leaf.list(leaf);
  for (const PathReport& path : table.report(leaf)) {
    pb::Trace::Path& out = *trace.add_paths();
    const Path& route = *std::ranges::find(routes, path.spine, &Path::id);
    for (size_t hop = 0; hop < route.length(); ++hop) out.add_switches(route.switches[hop].bits());
    out.set_status(static_cast<uint32_t>(of_cables.value_or(path.status)));
    out.set_share(static_cast<float>(path.share * share));
    out.set_delay_seconds(static_cast<float>(to_seconds(path.queueing_delay)));
    out.set_lost_packets(path.lost_packets);
  }
}

}  // namespace

TransportCounters Host::counters() const {
  TransportCounters all = lanes_.counters();
  for (const Steering& plane : steering_) all.shed_messages += plane.shed_messages();
  return all;
}

void Host::report(pb::Telemetry& telemetry, Instant now) {
  const TransportCounters all = counters();
  for (Port port = 0; port < planes_.size(); ++port) {
    const PathTable& paths = planes_.paths(port);
    pb::Telemetry::Port& cable = *telemetry.add_ports();
    cable.set_neighbour(paths.own_leaf().bits());
    cable.set_bytes_sent(all.ports[port].bytes_sent);
    cable.set_bytes_received(all.ports[port].bytes_received);
    report_backlog(ports_[port].backlog, cable);
    if (all.lost_packets == 0 && all.retransmitted_packets == 0) continue;
    if (settings_.shape.is_hashed()) {
      report_troubled_peers(lanes_.troubled_peers(now), telemetry);
      continue;
    }
    std::vector<TroubledPath> troubled = paths.troubled_paths();
    if (!telemetry.scope().is_brief()) {
      report_losses(troubled, kMostLossyLinks / steering_.size(), telemetry);
    }
    std::ranges::copy(lanes_.troubled_paths(port), std::back_inserter(troubled));
    report_silent_paths(self_, troubled, timing_, now, telemetry);
  }
  report_counters(all, telemetry);
  report_settings(settings_, telemetry);
  telemetry.set_keys(key_fingerprint_);
  report_discards(count_discards_(), stale_packets(), *telemetry.mutable_discards());
  const auto age_of = [&](Link link) {
    return now - steering_[settings_.shape.plane_of(link)].links().changed_at(link);
  };
  report_links(link_states(), self_, age_of, telemetry);
  report_finished_calls(ledger_, telemetry, now);
  report_failed_sends(files_.failures(), now, telemetry);
  traffic_.report(telemetry);

  for (OperationReport& operation : transport_->operations(now, kMostOperationsReported)) {
    pb::Telemetry::Unfinished& out = add_unfinished(operation, telemetry);
    std::erase(operation.waiting_for, self_);
    operation.waiting_for.resize(std::min(operation.waiting_for.size(), kMostAwaitedHosts));
    for (const HostId host : operation.waiting_for) {
      const auto [group, sequence] = operation.id;
      std::vector<int> ranks = ranks_ ? ranks_->ranks_on(group, host) : std::vector<int>();
      if (sequence >= kFirstSendSequence) {
        std::erase_if(ranks, [message = sequence](int rank) {
          return rank != sending_rank(message) && rank != receiving_rank(message);
        });
      }
      add_awaited(host, ranks, out);
    }
  }
  if (ranks_ == nullptr) return;
  for (const Gathering& gathering : longest_idle(ranks_->gatherings(now))) {
    const OperationReport operation{.id = gathering.id,
                                    .description = gathering.description,
                                    .since_progress = gathering.since_progress};
    const auto missing = gathering.waiting_for.begin();
    add_unfinished(operation, telemetry)
        .mutable_own_ranks_missing()
        ->Add(missing, missing + std::min<int64_t>(std::ssize(gathering.waiting_for), kMostRanks));
  }
  for (auto& each : *telemetry.mutable_unfinished()) each.set_job(ranks_->job_of(each.group()));
}

void Host::report_calls(const pb::CallQuery& query, pb::CallReport& report, Instant now) {
  list_slowest_calls(ledger_, query, report, now);
  for (int index = 0; index < std::min(query.accounts_of_size(), kMostCallsAsked); ++index) {
    const auto [group, sequence] = CallKey::in(query.accounts_of(index));
    if (const CallAccount* account = ledger_.find(group, sequence)) {
      report.add_accounts(encode(*account));
    } else if (const std::optional<CallAccount> running = account_so_far({group, sequence}, now)) {
      report.add_accounts(encode(*running));
    }
  }
}

void Host::trace(LeafId rack, pb::Trace& trace) const {
  const Shape& shape = settings_.shape;
  if (rack >= shape.leaves) return;
  const bool is_own = rack == shape.rack_of(self_);
  std::vector<std::optional<PathStatus>> of_cables(shape.planes);
  for (int plane = 0; plane < shape.planes && shape.planes > 1; ++plane) {
    of_cables[plane] = status_of_cables(planes_.paths(plane), shape, rack);
  }
  const double share = 1.0 / static_cast<double>(std::max<int64_t>(
                                 std::ranges::count(of_cables, std::optional<PathStatus>()), 1));
  for (int plane = 0; plane < shape.planes; ++plane) {
    const PathTable& table = planes_.paths(plane);
    const std::optional<PathStatus> status = of_cables[plane];
    trace_plane(table, shape.leaf_at(plane, rack), status, status ? 0 : share, trace);
    if (!is_own || shape.planes == 1 || !table.is_cabled(self_)) continue;
    pb::Trace::Path& out = *trace.add_paths();
    out.add_switches(table.own_leaf().bits());
    out.set_status(static_cast<uint32_t>(status.value_or(PathStatus::kInUse)));
    out.set_share(status ? 0 : static_cast<float>(share));
  }
}

}  // namespace weft
