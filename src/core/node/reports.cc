// What a host tells the controller, for operators.

#include <algorithm>

#include "core/control/messages.pb.h"
#include "core/node/host.h"

namespace weft {
namespace {

// An answer is one datagram.
constexpr size_t kMostLossyPaths = 96;
constexpr size_t kMostAwaitedHosts = 8;
constexpr size_t kMostRanks = 16;

void report_backlog(const BacklogMeter& backlog, pb::Telemetry::Port& out) {
  out.set_backlog_bytes(backlog.bytes);
  out.set_backlog_microseconds(backlog.time / 1us);
}

void report_counters(const TransportCounters& counters, pb::Telemetry& telemetry) {
  pb::Telemetry::Transport& out = *telemetry.mutable_transport();
  out.set_data_packets(counters.data_packets);
  out.set_retransmitted_packets(counters.retransmitted_packets);
  out.set_trimmed_packets(counters.trimmed_packets);
  out.set_lost_packets(counters.lost_packets);
  out.set_bytes_sent(counters.bytes_sent);
  out.set_bytes_received(counters.bytes_received);
  out.set_duplicate_packets(counters.duplicate_packets);
  out.set_rejected_packets(counters.rejected_packets);
}

void report_losses(const Host& host, int leaves, pb::Telemetry& telemetry) {
  std::vector<pb::Telemetry::PathLoss> losses;
  for (int leaf = 0; leaf < leaves; ++leaf) {
    for (const PathReport& path : host.paths_to(static_cast<LeafId>(leaf))) {
      if (path.lost_packets == 0) continue;
      pb::Telemetry::PathLoss& loss = losses.emplace_back();
      loss.set_leaf(leaf);
      loss.set_spine(path.spine);
      loss.set_packets(path.lost_packets);
    }
  }
  std::ranges::stable_sort(losses, std::greater(), &pb::Telemetry::PathLoss::packets);
  losses.resize(std::min(losses.size(), kMostLossyPaths));
  telemetry.mutable_losses()->Add(losses.begin(), losses.end());
}

pb::Telemetry::Unfinished& add_unfinished(const OperationReport& operation,
                                          pb::Telemetry& telemetry) {
  pb::Telemetry::Unfinished& out = *telemetry.add_unfinished();
  out.set_group(operation.id.group);
  out.set_sequence(operation.id.sequence);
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

}  // namespace

void Host::report(pb::Telemetry& telemetry, Instant now) const {
  pb::Telemetry::Port& cable = *telemetry.add_ports();
  cable.set_bytes_sent(counters().bytes_sent);
  report_backlog(backlog_, cable);
  report_counters(counters(), telemetry);
  if (counters().lost_packets > 0) report_losses(*this, settings_.shape.leaves, telemetry);
  log_.report(telemetry, now);

  for (OperationReport& operation : longest_idle(operations(now))) {
    pb::Telemetry::Unfinished& out = add_unfinished(operation, telemetry);
    std::erase(operation.waiting_for, self_);
    operation.waiting_for.resize(std::min(operation.waiting_for.size(), kMostAwaitedHosts));
    for (const HostId host : operation.waiting_for) {
      add_awaited(host, ranks_ ? ranks_->ranks_on(operation.id.group, host) : std::vector<int>(),
                  out);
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
}

void Host::trace(LeafId leaf, pb::Trace& trace) const {
  for (const PathReport& path : paths_to(leaf)) {
    pb::Trace::Path& out = *trace.add_paths();
    out.set_spine(path.spine);
    out.set_status(static_cast<uint32_t>(path.status));
    out.set_share(static_cast<float>(path.share));
    out.set_delay_seconds(static_cast<float>(to_seconds(path.queueing_delay)));
    out.set_lost_packets(path.lost_packets);
  }
}

}  // namespace weft
