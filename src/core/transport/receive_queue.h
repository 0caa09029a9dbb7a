#pragma once

#include <cstdint>

#include "core/settings/driver_state.h"
#include "core/settings/timing.h"

namespace weft {

// Flow control for a lane that is slower than its link.
//
// Delays are measured on arrival, so that a busy processor never looks like a slow path. Windows
// therefore do not see the queue in the driver's socket or ring, and would grow until it overflows.
// This shares that queue's room out among the senders, and tells them how long it is.
class ReceiveQueue {
 public:
  explicit ReceiveQueue(Timing& timing) : timing_(timing) {}

  void follow(const DriverState& driver, Instant now);

  // A batch has just left the queue, and its first packet had arrived then.
  void note_batch(Instant arrived_at, Instant now) {
    if (capacity_ > 0) measure_wait(arrived_at, now);
  }

  // The longest of late, and the same for Ack::wait.
  Duration wait() const { return wait_; }
  uint16_t wait_on_wire() const;

  // For Ack::window, when so many hosts want to send here, and so much of the stream has been read.
  uint16_t window_among(int senders, uint64_t packets_read) const;

  // Whether a packet that is missed now may well have been dropped here.
  bool has_overflowed(Instant now) const { return now < overflow_matters_until_; }

 private:
  void measure_wait(Instant arrived_at, Instant now);

  Timing& timing_;
  int capacity_ = 0;
  Instant read_at_;
  Duration latest_wait_{};
  Duration wait_{};
  Instant wait_holds_until_ = Instant::min();
  Instant overflowed_at_ = Instant::min();
  Instant overflow_matters_until_ = Instant::min();
};

}  // namespace weft
