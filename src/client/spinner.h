#pragma once

#include <algorithm>
#include <atomic>
#include <thread>

#include "io/clock.h"

namespace weft::clients {

// Spins for an event that is expected soon, which saves the time that a sleeping thread takes to
// wake. It yields as it spins, since the daemon may need this very core. Where other work keeps the
// cores busy that takes long, so each spin that does doubles the number of waits that do without.
class Spinner {
 public:
  // It outlasts a small call in which every thread has to be woken. With less, a job that has once
  // slept would find that spinning never pays.
  static constexpr Duration kLongestSpin = 1ms;

  // Returns whether `is_over` came true meanwhile.
  template <typename Condition>
  bool spin(Instant deadline, Condition is_over) {
    if (waits_to_skip_ > 0) {
      --waits_to_skip_;
      return false;
    }
    const Instant end = std::min(deadline, clock_now() + kLongestSpin);
    while (!is_over()) {
      std::this_thread::yield();
      if (clock_now() < end) continue;
      waits_to_skip_ = penalty_ = std::min(2 * penalty_ + 1, kMostWaitsSkipped);
      return false;
    }
    penalty_ = penalty_ / 2;
    return true;
  }

 private:
  static constexpr int kMostWaitsSkipped = 255;

  // Threads may lose each other's updates, which costs only a spin too many or too few.
  std::atomic<int> penalty_ = 0;
  std::atomic<int> waits_to_skip_ = 0;
};

}  // namespace weft::clients
