#pragma once

#include <algorithm>
#include <utility>

#include "core/base/time.h"

namespace weft {

// Lets a switch wake less often while its neighbours are short of cores. Their packets then come
// many ticks late anyway, so a prompt switch only takes the cores that they lack, and sends a
// datagram for nearly every packet. Links run in virtual time, and lose none by it. See
// journal/switches-follow-the-load.md.
class LatenessMeter {
 public:
  // For each packet that this wake has read.
  void note_arrival(Instant time) {
    // Only what it had lost before the last wake, or the switch's own sleep would lengthen itself.
    in_this_wake_ += std::max(last_wake_ - time, Duration());
    ++packets_;
  }

  void end_wake(Instant now) {
    const Duration mean =
        std::exchange(in_this_wake_, {}) / std::max(std::exchange(packets_, 0), 1);
    lateness_ += (mean - lateness_) / kWakesOfMemory;
    last_wake_ = now;
  }

  // What the switch should use in place of the fabric's `tick`.
  Duration suitable_tick(Duration tick) const {
    const Duration longest = std::min(kMostTicks * tick, kLongestTick);
    return std::max(std::min((lateness_ - kHarmless) / 2, longest), tick);
  }

 private:
  static constexpr int kWakesOfMemory = 16;
  static constexpr int kMostTicks = 4;

  // News of a link is promised to arrive within this. While it still can, nothing is delayed.
  static constexpr Duration kHarmless = 5ms;

  // Packets are dated no more than 25 ms back, and cross three switches.
  static constexpr Duration kLongestTick = 6ms;

  Instant last_wake_;
  Duration in_this_wake_{};
  int packets_ = 0;
  Duration lateness_{};
};

}  // namespace weft
