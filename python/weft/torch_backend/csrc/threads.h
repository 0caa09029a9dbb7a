#pragma once

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <functional>

namespace weft::pytorch {

using Seconds = std::chrono::duration<double>;
using Instant = std::chrono::time_point<std::chrono::steady_clock, Seconds>;

constexpr Instant kNever = Instant::max();

// How long a wait sleeps before it looks for signals.
constexpr Seconds kSlice{0.05};

inline Instant now() {
  return std::chrono::steady_clock::now();
}

inline Seconds slice_until(Instant deadline) {
  return std::clamp(deadline - now(), Seconds(), kSlice);
}

// A child of fork() gets a fresh one, since it has its parent's locks and none of its threads. None
// is ever destroyed, since threads may use it while the process exits.
template <typename State>
State& of_this_process() {
  struct Owned {
    pid_t process = getpid();
    State state;
  };
  static constinit std::atomic<Owned*> current = nullptr;
  Owned* seen = current;
  if (seen == nullptr || seen->process != getpid()) {
    auto* const fresh = new Owned();
    if (!current.compare_exchange_strong(seen, fresh)) delete fresh;
  }
  return current.load()->state;
}

// Runs `job`, and destroys it, on a thread that does nothing else meanwhile: it may wait for the
// GIL, or for another job. It must not throw.
void run_apart(std::function<void()> job);

bool is_running_apart();  // This thread.

void await_jobs(Instant deadline);

}  // namespace weft::pytorch
