#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "config/cluster.h"
#include "core/base/time.h"
#include "core/topology/shape.h"
#include "lab/network/load_meter.h"

namespace weft {

// On links fast enough for a burst to be an overload: how late a host may be and still catch up,
// and so how long switches wait for it. A longer stall costs its time instead.
inline std::optional<Duration> lateness_on_fast_links(const ClusterPlan& plan) {
  const bool is_fast = plan.network.shaped && LoadMeter::is_meaningful(plan.settings);
  return is_fast ? std::optional(3 * plan.network.tick) : std::nullopt;
}

// How far a switch may replay without overtaking a neighbour that has not woken yet.
//
// That neighbour's packets would belong before those already queued, and could only join them as
// one burst, which no real link would have delivered. So the switch waits, briefly, for every port
// that has been streaming. Lone packets make no stream, and small operations wait for nothing.
class ReplayLimit {
 public:
  static constexpr Duration kMemory = 25ms;  // A stream that pauses for less has only stalled.

  ReplayLimit(int ports, Duration packet_time, Duration patience)
      : ports_(ports), longest_gap_(kLongestGap * packet_time), patience_(patience) {}

  void note_data(Port port, Instant time) {
    Stream& stream = ports_[port];
    stream.packets =
        time - stream.latest > longest_gap_ ? 1 : std::min(stream.packets + 1, kStream);
    stream.latest = time;
    if (stream.packets == kStream && patience_ > 0s) stream.awaited_until = time + kMemory;
  }

  // kNever if nobody is awaited.
  Instant level(Instant now) const {
    Instant level = kNever;
    for (const Stream& stream : ports_) {
      if (now < stream.awaited_until) {
        level = std::min(level, std::max(stream.latest, now - patience_));
      }
    }
    return level;
  }

  // When a packet of this time may go on even if nothing else comes.
  Instant releases(Instant time) const { return time + patience_; }

 private:
  static constexpr int kStream = 8;      // Packets...
  static constexpr int kLongestGap = 6;  // ...with no more than this many packets' time between.

  struct Stream {
    Instant latest;
    Instant awaited_until;
    int packets = 0;
  };

  std::vector<Stream> ports_;
  Duration longest_gap_;
  Duration patience_;
};

}  // namespace weft
