#pragma once

#include <algorithm>
#include <optional>

#include "io/clock.h"

namespace weft {

// Limits the rate of a node's wake-ups, which cost more than its packets do. A quiet node wakes the
// moment a packet comes. A busy one wakes once a tick, and finds several on every port.
class WakeLimiter {
 public:
  explicit WakeLimiter(Duration tick) : usual_tick_(tick), tick_(tick) {}

  Duration tick() const { return tick_; }
  void set_tick(Duration tick) { tick_ = tick; }
  bool is_slowed() const { return tick_ > usual_tick_; }

  // Call before each wait. Returns until when to sleep first, if at all.
  std::optional<Instant> take_wake() {
    const Instant now = clock_now();
    next_wake_ = std::max(next_wake_ + tick_, now - kSavedWakes * tick_);
    return next_wake_ > now ? std::optional(next_wake_) : std::nullopt;
  }

 private:
  static constexpr int kSavedWakes = 32;

  Duration usual_tick_;
  Duration tick_;
  Instant next_wake_{};
};

}  // namespace weft
