#pragma once

#include <array>

#include "core/account/lane_meter.h"
#include "io/descriptor.h"

namespace weft {

// Measures what the calling thread gets of a processor, and what its machine loses, for the
// accounts of calls. Asking the kernel takes microseconds, so it asks seldom and only during calls,
// and goes by the last rates in between. What a kernel does not tell counts as zero.
class ProcessorMeter {
 public:
  // After each turn of the lane. `overdue` is how long after its deadline that turn began.
  void update(LaneMeter& lane, Instant now, Duration overdue) {
    if (lane.operations > 0 || was_busy_) measure(lane, now, overdue);
  }

 private:
  // Follows two of the kernel's running totals.
  class Totals {
   public:
    using Pair = std::array<Duration, 2>;

    Instant read_at() const { return read_at_; }
    Pair at(Instant now) const;
    Pair increase_to(const Pair& reading) const;

    // Leaves out what has happened since the last reading.
    void restart(const Pair& reading, Instant now);
    void advance(const Pair& reading, Instant now);

   private:
    Instant read_at_;
    Duration span_{};  // Between the last two readings.
    Pair reading_{};
    Pair increase_{};
    Pair totals_{};
  };

  void measure(LaneMeter& lane, Instant now, Duration overdue);
  Totals::Pair read_thread();

  Descriptor schedule_statistics_;
  Totals thread_;   // Computing, and waiting for a core.
  Totals machine_;  // Stolen, and on disk.
  Duration paused_{};
  bool was_busy_ = false;
};

}  // namespace weft
