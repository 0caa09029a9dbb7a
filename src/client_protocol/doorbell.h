#pragma once

#include <atomic>
#include <cstdint>

#include "core/base/time.h"

namespace weft::clients {

// An event count in a client's memory, on which all its threads sleep. Each names the events that
// it waits for, so a ring wakes no others, and costs no system call if none listens.
class Doorbell {
 public:
  using Events = uint32_t;
  static constexpr Events kAnyForAttendant = 1U << 28;  // See CallEngine::begin_attending().
  static constexpr Events kAnyConclusion = 1U << 29;
  static constexpr Events kCopyDue = 1U << 30;
  static constexpr Events kCallMoved = 1U << 31;  // By another thread of the library.
  static constexpr Events conclusion_of(uint32_t slot) { return 1U << slot % 28; }

  // A sleeper reads this, then looks whether it has anything to do, and only then sleeps.
  uint32_t rings() const { return rings_; }

  // Returns at once if it has rung since `rings`, and may return early.
  void sleep(uint32_t rings, Events events, Duration at_most);

  // No ring wakes anybody for an event unless this has been called for it since the last that did.
  void listen(Events events) { listened_ |= events; }
  void stop_listening(Events events) { listened_ &= ~events; }

  void ring(Events events);

  // For when the daemon may have stopped in the middle of ring().
  void wake_all() { wake(~Events{0}); }

 private:
  void wake(Events events);

  std::atomic<uint32_t> rings_;  // A futex.
  std::atomic<Events> listened_;
};

}  // namespace weft::clients
