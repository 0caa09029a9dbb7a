#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "core/base/time.h"

namespace weft::bypass {

// Turns an adapter's stamps of arrival into our times. They count ticks of an unknown length, and a
// ConnectX that shares its port with the kernel does not let DPDK read its clock. So both rate and
// offset are learnt from this alone: a frame came after its queue was last found empty, and before
// it was read.
class AdapterClock {
 public:
  Instant translate(uint64_t stamp, Instant empty_at, Instant now) {
    if (now - empty_at <= kCloseBounds) learn_rate({stamp, now});
    if (seconds_per_tick_ == 0) return (anchor_ = {stamp, now}).time;
    // In floating point, since a clock that is set may jump by more than a Duration holds.
    const double elapsed = ticks_between(anchor_.stamp, stamp) * seconds_per_tick_;
    if (elapsed > to_seconds(now - anchor_.time)) return (anchor_ = {stamp, now}).time;
    if (elapsed < to_seconds(empty_at - anchor_.time)) return (anchor_ = {stamp, empty_at}).time;
    return anchor_.time + scaled(1s, elapsed);
  }

 private:
  struct Reading {
    uint64_t stamp = 0;
    Instant time;
  };

  // With these the rate is right to 80 parts in a million, and usually to 4.
  static constexpr Duration kCloseBounds = 20us;
  static constexpr Duration kShortestBase = 250ms;

  static double ticks_between(uint64_t first, uint64_t second) {
    return static_cast<double>(static_cast<int64_t>(second - first));
  }

  void learn_rate(Reading reading) {
    if (base_ && reading.time - base_->time < kShortestBase) return;
    const double ticks = base_ ? ticks_between(base_->stamp, reading.stamp) : 0;
    seconds_per_tick_ = ticks > 0 ? to_seconds(reading.time - base_->time) / ticks : 0;
    base_ = anchor_ = reading;
  }

  std::optional<Reading> base_;
  Reading anchor_;
  double seconds_per_tick_ = 0;  // 0 while it is unknown.
};

}  // namespace weft::bypass
