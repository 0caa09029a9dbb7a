#pragma once

#include <algorithm>
#include <mutex>

#include "io/clock.h"

namespace weft {

// Spaces out something that any number of threads may ask for.
class Throttle {
 public:
  explicit Throttle(Duration spacing) : spacing_(spacing) {}

  void wait_for_turn() {
    in_turn([] {});
  }

  // No other task runs meanwhile.
  template <typename Task>
  void in_turn(const Task& task) {
    const std::scoped_lock lock(mutex_);
    begin_turn();
    task();
  }

  // Returns once a run of `task` has ended that began after the call. Callers share such a run.
  template <typename Task>
  void share(const Task& task) {
    const Instant asked = clock_now();
    const std::scoped_lock lock(mutex_);
    if (last_turn_ > asked) return;
    begin_turn();
    task();
  }

 private:
  void begin_turn() {
    sleep_until(std::max(clock_now(), last_turn_ + spacing_));
    last_turn_ = clock_now();
  }

  const Duration spacing_;
  std::mutex mutex_;
  Instant last_turn_ = Instant::min();
};

}  // namespace weft
