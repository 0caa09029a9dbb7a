#pragma once

#include "core/base/random.h"
#include "core/base/time.h"

namespace weft::sim {

// The clock that one state machine reads, against the simulator's true time. Every time that is
// handed to a machine goes through read(), and every deadline that comes back through true_time().
class NodeClock {
 public:
  static constexpr Duration kLargestOffset = 1s;
  static constexpr double kLargestDrift = 50e-6;

  // A clock that tells the true time.
  NodeClock() = default;

  explicit NodeClock(Random random)
      : offset_(scaled(kLargestOffset, random.unit())),
        drift_(kLargestDrift * (2 * random.unit() - 1)),
        inverse_drift_(drift_ / (1 + drift_)) {}

  Instant read(Instant time) const {
    if (time >= kFarFuture) return kNever;
    return time + offset_ + scaled(time.time_since_epoch(), drift_);
  }

  // A time at which the clock has just reached `reading`. Never early, or a deadline would be
  // missed.
  Instant true_time(Instant reading) const {
    if (reading >= kFarFuture) return kNever;
    if (reading <= Instant(offset_)) return Instant{};
    const Duration elapsed = reading.time_since_epoch() - offset_;
    Instant time(elapsed - scaled(elapsed, inverse_drift_));
    while (read(time) < reading) time += Duration(1);
    return time;
  }

 private:
  static constexpr Instant kFarFuture{Duration::max() / 2};  // Beyond it, sums could overflow.

  Duration offset_{};
  double drift_ = 0;
  double inverse_drift_ = 0;
};

}  // namespace weft::sim
