#include "core/health/return_meter.h"

#include <algorithm>

namespace weft {
namespace {

// The budget gives probes at most a quarter of the nominal rate, so they can fill only a cable that
// is this many times too slow.
constexpr int kLeastSlowdown = 4;

// A probe that seems to take longer than this many times its nominal time has met a stall.
constexpr int kMostSlowdown = 128;

constexpr int kProbesInRun = 6;

// Probes take one part in so many of the cable's time.
constexpr int kCost = 4;

// Those that are lost must not be remembered for ever.
constexpr size_t kMostOnOwnLoop = 512;

}  // namespace

void ReturnMeter::note_own_loop(const Packet& probe) {
  on_own_loop_.push_back({probe.stream_id, probe.offset});
  if (on_own_loop_.size() > kMostOnOwnLoop) on_own_loop_.pop_front();
}

// They return in order, so any that left before this one are lost.
bool ReturnMeter::take_own_loop(const Packet& probe) {
  const auto found = std::ranges::find(on_own_loop_, Name{probe.stream_id, probe.offset});
  if (found == on_own_loop_.end()) return false;
  on_own_loop_.erase(on_own_loop_.begin(), found + 1);
  return true;
}

void ReturnMeter::probe_returned(const Packet& probe, Instant arrived_at) {
  if (settings_.rate_is_nominal) return;
  const bool is_own_loop = take_own_loop(probe);
  const Duration nominal = settings_.link_rate.time_for(probe.link_bytes());
  const Duration away = Timestamp::of(arrived_at).since(probe.sent_at);
  const Duration took = std::min(away, arrived_at - std::exchange(last_arrival_, arrived_at));
  // Not the measured round trip, which the very queue that is looked for would lengthen.
  if (away <= timing_.configured_round_trip() || took < kLeastSlowdown * nominal) {
    run_ = {};
    return;
  }
  run_.probes = std::min(run_.probes + 1, kProbesInRun);
  run_.is_proven |= is_own_loop || away > timing_.probe_return;
  run_.unpaid += std::min(took, kMostSlowdown * nominal);
  if (!run_.is_proven) run_.unpaid = std::min(run_.unpaid, timing_.probe_return);
  if (run_.probes < kProbesInRun || !run_.is_proven) return;
  quiet_until_ = std::max(quiet_until_, arrived_at) + (kCost - 1) * std::exchange(run_.unpaid, {});
}

}  // namespace weft
