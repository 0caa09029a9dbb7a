#pragma once

#include <atomic>
#include <optional>

#include "core/account/lane_meter.h"
#include "io/descriptor.h"
#include "io/worker.h"

namespace weft {

// Measures what the calling thread gets of a processor, and what its machine loses, for the
// accounts of calls. It asks the kernel seldom and only during calls, and goes by the last rates in
// between. What a kernel does not tell counts as zero.
class ProcessorMeter {
 public:
  ProcessorMeter();  // On that thread.

  // After each turn of the lane. `overdue` is how long after its deadline that turn began.
  void update(LaneMeter& lane, Instant now, Duration overdue) {
    if (lane.operations > 0 || was_busy_) measure(lane, now, overdue);
  }

 private:
  // Follows one of the kernel's running totals.
  class Total {
   public:
    Instant read_at() const { return read_at_; }
    Duration at(Instant now) const;

    // Returns the increase. That since a reading from before `since` is left out.
    Duration advance(Duration reading, Instant now, Instant since);

   private:
    Instant read_at_ = Instant::min();
    Duration span_{};  // Between the last two readings.
    Duration reading_{};
    Duration increase_{};
    Duration total_{};
  };

  // What /proc says. A thread that serves packets reads no file, so a worker does.
  struct Reading {
    Instant at;
    Duration queued{};
    bool has_machine = false;
    Duration stolen{};
    Duration on_disk{};
  };
  enum class Errand : uint8_t { kNone, kAway, kDone };

  void measure(LaneMeter& lane, Instant now, Duration overdue);
  void read_files(bool of_machine);
  void take_reading();

  bool was_busy_ = false;
  Instant idle_since_ = Instant::min();
  Instant busy_since_;  // With no more than short breaks.
  Total computing_;
  Total queued_;
  Total stolen_;
  Total on_disk_;
  Duration paused_{};
  Duration unsettled_{};  // Of that, what the next reading may yet put down to the run queue.
  std::optional<double> part_queued_;  // What the last reading did put down to it, if any was.
  Instant late_at_;

  Descriptor schedule_statistics_;
  Reading reading_;  // The worker's while the errand is away.
  std::atomic<Errand> errand_ = Errand::kNone;
  Worker worker_{/*ends_when_idle=*/true};
};

}  // namespace weft
