#include "lab/testbed/nodes/stats_recorder.h"

#include <spdlog/spdlog.h>

#include "core/base/random.h"

namespace weft {
namespace {

// A host's measures are cheap to gather, and are written at every wake-up. A switch's are not.
constexpr Duration kSwitchMeasurePeriod = 20ms;

}  // namespace

StatsRecorder::StatsRecorder(NodeStats& stats, NodeId self, Ports& ports)
    : stats_(stats), self_(self), ports_(ports) {
  start_histories();
}

void StatsRecorder::start_run() {
  start_histories();
  earlier_ = counts_;
  stats_.measured = {};
}

void StatsRecorder::start_histories() {
  if (!self_.is_switch()) return;
  histories_ = std::min<int>(ports_.count(), std::ssize(stats_.histories));
  for (Port port = 0; port < histories_; ++port) ports_.links().keep_history(port);
}

void StatsRecorder::publish(int members, const TransportCounters& counters, uint64_t fault_version,
                            Instant now) {
  stats_.members_known.store(members, std::memory_order_release);
  const bool is_asked = stats_.version_applied != fault_version;
  if (!is_asked && now < next_measures_) return;
  if (self_.is_switch()) next_measures_ = now + kSwitchMeasurePeriod;

  Measurements& measured = stats_.measured;
  counts_.transport = counters;
  const Discards discards = ports_.discards();
  counts_.forged_packets = discards.malformed + discards.bad_tags;
  counts_.socket_overflows = discards.socket_overflows;
  Counts of_this_run = counts_;
  of_this_run.add(earlier_, -1);
  measured.counts = of_this_run;

  measured.take(ports_.measures());
  if (!is_asked) return;
  for (Port port = 0; port < histories_; ++port) {
    stats_.histories[port] = *ports_.links().history(port);
  }
  stats_.version_applied.store(fault_version, std::memory_order_release);
}

void StatsRecorder::link_judged(const LinkState& state, Instant now) {
  stats_.verdicts[stats_.verdict_count % stats_.verdicts.size()] = {state, now.time_since_epoch()};
  ++stats_.verdict_count;
  VerdictLogger::link_judged(state, now);
}

void StatsRecorder::link_changed(const LinkState& state, Instant now) {
  last_link_change_ = now;
  failed_.erase(state.link);
  if (state.failed()) failed_.insert(state.link);
  stats_.links_failed = failed_.size();

  // Every host hears every notice, and 2,048 copies of each line would tell nothing more.
  if (self_.is_host()) return;
  spdlog::info("event=notice link={} condition={} version={} prober={}", state.link.name(),
               name_of(state.condition), state.version, state.prober.name());
}

// Streams that share a place evict each other, so a resend may go uncounted, but none is invented.
AckedOffset& StatsRecorder::acked_offset_of(const OperationId& operation, int stream) {
  const uint64_t name = mix(operation.group, folded(operation.sequence)) + stream;
  AckedOffset& acked = stats_.acked_offsets[name % stats_.acked_offsets.size()];
  if (acked.stream != name) acked = {name, 0};
  return acked;
}

void StatsRecorder::stream_acknowledged(const OperationId& operation, int stream, uint64_t offset) {
  uint64_t& highest = acked_offset_of(operation, stream).offset;
  highest = std::max(highest, offset);
}

void StatsRecorder::stream_started(const OperationId& operation, int stream, uint64_t offset) {
  uint64_t& highest = acked_offset_of(operation, stream).offset;
  if (highest > offset) counts_.resent_acked_bytes += std::exchange(highest, offset) - offset;
}

}  // namespace weft
