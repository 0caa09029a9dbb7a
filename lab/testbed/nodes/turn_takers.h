#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>

#include "lab/testbed/nodes/wake_limiter.h"

namespace weft {

// Lets several threads take a busy switch's turns in rotation. A turn begins at every tick, even if
// the last is still copying packets or has lost its core, so the switch is not as slow as its
// slowest core. A switch with time to spare uses one thread. See journal/a-leaf-that-keeps-up.md.
class TurnTakers {
 public:
  // Both are called with mutex() held.
  struct Work {
    std::function<bool(bool may_block)> wait;  // For events. Returns false when it is time to stop.
    std::function<void()> turn;                // It may let go of the mutex for a while.
  };

  TurnTakers(WakeLimiter& limiter, Work work) : limiter_(limiter), work_(std::move(work)) {}

  std::mutex& mutex() { return mutex_; }

  // Whether turns have lately taken half of the time. Call it with mutex() held.
  bool is_busy() const;

  // The caller's thread is one of the `threads`.
  void run(int threads);

 private:
  void take_turns(bool is_spare);
  void note_turn(Instant began, Instant ended);

  WakeLimiter& limiter_;
  Work work_;
  std::mutex mutex_;
  std::condition_variable needs_spares_;
  int turns_under_way_ = 0;
  bool has_stopped_ = false;
  Duration time_in_turns_{};  // Lately: it fades.
  Instant last_turn_ended_;
};

}  // namespace weft
