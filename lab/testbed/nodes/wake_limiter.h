#pragma once

#include <poll.h>

#include <algorithm>

#include "io/clock.h"

namespace weft {

// Limits the rate of a node's wake-ups, which cost more than its packets do. A quiet node wakes the
// moment a packet comes. A busy one wakes once a tick, and finds several on every port.
class WakeLimiter {
 public:
  explicit WakeLimiter(Duration tick) : tick_(tick) {}

  Duration tick() const { return tick_; }
  void set_tick(Duration tick) { tick_ = tick; }

  // Call before each wait.
  void sleep() {
    const Instant now = clock_now();
    next_wake_ = std::clamp(next_wake_ + tick_, now - kSavedWakes * tick_, now + tick_);
    if (next_wake_ <= now) return;
    const timespec timeout = to_timespec(next_wake_ - now);
    ppoll(nullptr, 0, &timeout, nullptr);
  }

 private:
  static constexpr int kSavedWakes = 32;

  Duration tick_;
  Instant next_wake_{};
};

}  // namespace weft
