#include "lab/testbed/nodes/instruments.h"

#include <spdlog/spdlog.h>

#include "core/base/random.h"

namespace weft {
namespace {

// A host's measures are cheap to gather, and are written at every wake-up. A switch's are not.
constexpr Duration kSwitchMeasurePeriod = 20ms;

}  // namespace

Instruments::Instruments(std::unique_ptr<Panel> panel, int slot, const Settings& settings,
                         NodeId self, Ports& ports)
    : panel_(std::move(panel)),
      slot_(panel_->slot(slot)),
      settings_(settings),
      self_(self),
      ports_(ports) {
  start_histories();
}

bool Instruments::obey() {
  const Orders& orders = panel_->orders();
  const uint64_t edition = orders.edition;
  if (edition == edition_ || edition % 2 == 1) return false;
  const uint64_t run = orders.run;
  const std::vector faults(orders.faults.begin(), orders.faults.begin() + orders.faults_used);
  std::atomic_thread_fence(std::memory_order_acquire);
  if (orders.edition != edition) return false;  // The launcher will ring again.

  edition_ = edition;
  next_measures_ = {};
  const bool is_new_run = std::exchange(run_, run) != run;
  if (is_new_run) start_afresh();
  stale_faults_.clear();
  for (int id = 0; id < std::ssize(faults); ++id) {
    if (!faults[id].is_posted) continue;
    const Fault fault = faults[id].to_fault();
    ports_.links().inject(id, fault, Instant{});
    if (fault.kind == FaultKind::kStale) stale_faults_.push_back(fault);
  }
  return is_new_run;
}

Duration Instruments::staleness(Instant now) const {
  Duration longest{};
  for (const Fault& fault : stale_faults_) {
    if (fault.is_active(now.time_since_epoch())) longest = std::max(longest, fault.delay);
  }
  return longest;
}

void Instruments::start_afresh() {
  ports_.links() = NodeLinks(settings_, self_, fresh_seed());
  start_histories();
  earlier_ = counts_;
  slot_.tally = {};
}

void Instruments::start_histories() {
  if (!self_.is_switch()) return;
  histories_ = std::min<int>(settings_.shape.ports(self_), std::ssize(slot_.histories));
  for (Port port = 0; port < histories_; ++port) ports_.links().keep_history(port);
}

void Instruments::publish(int members, const TransportCounters& counters, Instant now) {
  slot_.members_known.store(members, std::memory_order_release);
  if (now < next_measures_) return;
  if (self_.is_switch()) next_measures_ = now + kSwitchMeasurePeriod;

  Tally& tally = slot_.tally;
  counts_.transport = counters;
  counts_.forged_packets = ports_.forged_packets();
  counts_.socket_overflows = ports_.socket_overflows();
  Counts of_this_run = counts_;
  of_this_run.add(earlier_, -1);
  tally.counts = of_this_run;

  const LinkMeasures measures = ports_.measures();
  tally.longest_overload = measures.longest_overload;
  tally.peak_load = measures.peak_load;
  for (const auto& [id, packets] : measures.packets_hit) tally.packets_hit[id] = packets;
  for (const auto& [id, packets] : measures.data_packets_hit) tally.data_packets_hit[id] = packets;
  for (const auto& [id, time] : measures.last_packet) {
    tally.last_packet[id] = time.time_since_epoch();
  }
  if (slot_.edition_obeyed == edition_) return;
  for (Port port = 0; port < histories_; ++port) {
    slot_.histories[port] = *ports_.links().history(port);
  }
  slot_.edition_obeyed.store(edition_, std::memory_order_release);
}

void Instruments::link_judged(const LinkState& state, Instant now) {
  slot_.verdicts[slot_.verdict_count % slot_.verdicts.size()] = {state, now.time_since_epoch()};
  ++slot_.verdict_count;
  spdlog::warn("event=verdict link={} condition={} version={}", state.link.name(),
               name_of(state.condition), state.version);
}

void Instruments::link_changed(const LinkState& state, Instant now) {
  last_news_ = now;
  failed_.erase(state.link);
  if (state.failed()) failed_.insert(state.link);
  slot_.links_failed = failed_.size();

  // Every host hears every notice, and 2,048 copies of each line would tell nothing more.
  if (self_.is_host()) return;
  spdlog::info("event=notice link={} condition={} version={} witness={}", state.link.name(),
               name_of(state.condition), state.version, state.witness.name());
}

// Streams that share a place evict each other, so a resend may go uncounted, but none is invented.
Watermark& Instruments::watermark_of(const OperationId& operation, int stream) {
  const uint64_t name = mix(operation.group, operation.sequence) + stream;
  Watermark& watermark = slot_.watermarks[name % slot_.watermarks.size()];
  if (watermark.stream != name) watermark = {name, 0};
  return watermark;
}

void Instruments::stream_acknowledged(const OperationId& operation, int stream, uint64_t offset) {
  uint64_t& highest = watermark_of(operation, stream).offset;
  highest = std::max(highest, offset);
}

void Instruments::stream_started(const OperationId& operation, int stream, uint64_t offset) {
  uint64_t& highest = watermark_of(operation, stream).offset;
  if (highest > offset) counts_.resent_acked_bytes += std::exchange(highest, offset) - offset;
}

}  // namespace weft
