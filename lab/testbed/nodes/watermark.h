#pragma once

#include <algorithm>
#include <vector>

#include "core/base/time.h"
#include "core/topology/shape.h"

// The testbed's defence against processes that wake late.
//
// A late process catches up by dating its packets in the past. If the next switch has already sent
// later packets, these can only follow as one burst, which no real link would have delivered. So:
//
// - A switch forwards data only up to its watermark: the time up to which all its busy neighbours
//   have reported, but no further behind the clock than `max_lag`. Packets of the priority class
//   must not wait, so they take their link's time at that last report, where they overtake no data.
//   They keep their true times all the same, since hosts measure queues against them.
// - A host dates its packets no further back than its leaf may be waiting. A longer stall costs it
//   link time instead.
//
// A `max_lag` of zero in the cluster file turns both off. journal/one-watermark.md has the
// measurements.
namespace weft {

// A neighbour is busy if it has lately sent a stream of data. Lone packets make no stream, so small
// operations wait for nothing.
class Watermark {
 public:
  static constexpr Duration kMemory = 25ms;  // A stream that pauses for less has only stalled.

  Watermark(int ports, Duration packet_time, Duration max_lag)
      : ports_(ports), longest_gap_(kLongestGap * packet_time), max_lag_(max_lag) {}

  void note_data(Port port, Instant time) {
    Stream& stream = ports_[port];
    stream.packets =
        time - stream.latest > longest_gap_ ? 1 : std::min(stream.packets + 1, kStream);
    stream.latest = time;
    if (stream.packets == kStream && max_lag_ > 0s) stream.busy_until = time + kMemory;
  }

  // The time up to which every busy neighbour has reported. kNever if none is busy.
  Instant reported(Instant now) const {
    Instant earliest = kNever;
    for (const Stream& stream : ports_) {
      if (now < stream.busy_until) earliest = std::min(earliest, stream.latest);
    }
    return earliest;
  }

  // The watermark itself.
  Instant at(Instant now) const { return std::max(reported(now), now - max_lag_); }

  // When the watermark passes `time` even if nothing more arrives.
  Instant passes(Instant time) const { return time + max_lag_; }

 private:
  // A stream is this many packets, each within kLongestGap packets' time of the last.
  static constexpr int kStream = 8;
  static constexpr int kLongestGap = 6;

  struct Stream {
    Instant latest;
    Instant busy_until;
    int packets = 0;
  };

  std::vector<Stream> ports_;
  Duration longest_gap_;
  Duration max_lag_;
};

}  // namespace weft
