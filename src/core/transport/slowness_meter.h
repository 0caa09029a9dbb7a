#pragma once

#include <optional>

#include "core/settings/timing.h"
#include "core/transport/recent_best.h"

namespace weft {

// On an ordinary IP network the configured rate is only an upper bound, and every window and delay
// that follows from it may be far off. This finds how many times slower the network is.
//
// It takes two kinds of evidence. A queue that lasts longer than a buffer could at that rate may
// also be a stalled host. A low rate of delivery may also be a crowded receiver, or little to send.
class SlownessMeter {
 public:
  // `timing` must still be as configured.
  explicit SlownessMeter(const Timing& timing)
      : packet_(timing.packet), full_queue_(timing.full_queue) {}

  // `queue` is the mean delay on their way, and `round_trip` is without it. Returns the slowness if
  // that has changed by enough to matter.
  std::optional<double> packets_delivered(int packets, Duration queue, Duration round_trip,
                                          Instant now);

 private:
  Duration packet_;
  Duration full_queue_;
  RecentBest<std::greater<>> longest_queue_{Duration()};
  RecentBest<> between_packets_{Duration::max()};
  Instant counting_since_ = kNever;
  int64_t delivered_ = 0;
  double slowness_ = 1;
};

}  // namespace weft
