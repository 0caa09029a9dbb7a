#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "core/settings/driver_state.h"
#include "core/settings/timing.h"

namespace weft {

// Flow control for a lane that is slower than its link.
//
// Delays are measured on arrival, so that a busy processor never looks like a slow path. Windows
// therefore do not see the queue in the driver's socket or ring, and would grow until it overflows.
// This shares that queue's room out among the senders, and tells them how long it is. News of
// failed links waits there too, so the room is no more than the lane reads in a short time.
class ReceiveQueue {
 public:
  explicit ReceiveQueue(Timing& timing) : timing_(timing) {}

  void follow(const DriverState& driver, Instant now);

  // A batch has just left the queue, and its first packet had arrived then.
  void note_batch(size_t packets, Instant arrived_at, Instant now) {
    timing_.note_wait(now - arrived_at, now);
    if (capacity_ == 0) return;
    measure_pace(packets, arrived_at, now);
    measure_wait(arrived_at, now);
  }

  // The longest of late, and the same for Ack::wait.
  Duration wait() const { return std::max(wait_, timing_.lateness() / 2); }
  uint16_t wait_on_wire() const;

  // For Ack::window, when so many equals want to send here, and so much of the stream has been
  // read.
  uint16_t window_among(double senders, uint64_t packets_read) const;

  // Whether a packet that is missed now may well have been dropped here.
  bool has_overflowed(Instant now) const { return now < overflow_matters_until_; }

 private:
  Duration longest_wait() const;
  void measure_pace(size_t packets, Instant arrived_at, Instant now);
  void measure_wait(Instant arrived_at, Instant now);

  Timing& timing_;
  int capacity_ = 0;
  Instant read_at_;

  // Since `readable_` was last worked out, and only while packets were waiting.
  Duration reading_time_{};
  size_t packets_read_ = 0;

  std::optional<double> readable_;  // Packets in longest_wait().

  Duration latest_wait_{};
  Duration wait_{};
  Instant wait_holds_until_ = Instant::min();
  Instant overflowed_at_ = Instant::min();
  Instant overflow_matters_until_ = Instant::min();
};

}  // namespace weft
