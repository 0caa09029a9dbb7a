#pragma once

#include <algorithm>
#include <atomic>

#include "core/base/time.h"

namespace weft {

// Lets a switch wake less often while the hosts on its machine wait for cores. What it sends then
// lies unread anyway, so a prompt switch only takes the cores that they lack, and sends a datagram
// for nearly every packet. See journal/switches-follow-the-load.md.
//
// A machine's nodes share one, which starts as zeros. It does no harm if two hosts write at once.
class CoreWaitMeter {
 public:
  // At each wake of a host: for how long it could have been running.
  void note_wait(Duration wait) {
    const Duration mean = mean_.load(std::memory_order_relaxed);
    const Duration sample = std::clamp(wait, Duration(), kLongestWait);
    mean_.store(mean + (sample - mean) / kWakesOfMemory, std::memory_order_relaxed);
  }

  // What a switch should use in place of the fabric's `tick`.
  Duration suitable_tick(Duration tick) const {
    const Duration longest = std::min(kMostTicks * tick, kLongestTick);
    return std::max(std::min(mean_.load(std::memory_order_relaxed) - kHarmless, longest), tick);
  }

 private:
  static constexpr int kWakesOfMemory = 64;
  static constexpr int kMostTicks = 8;
  static constexpr Duration kLongestTick = 16ms;
  static constexpr Duration kLongestWait = 50ms;  // One stall is no shortage.

  // News of a link is promised to arrive within this. While it still can, nothing is delayed.
  static constexpr Duration kHarmless = 5ms;

  std::atomic<Duration> mean_{};
};

}  // namespace weft
