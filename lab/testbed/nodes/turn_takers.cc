#include "lab/testbed/nodes/turn_takers.h"

#include <cmath>
#include <vector>

#include "io/thread.h"

namespace weft {
namespace {

constexpr Duration kMemory = 100ms;

}  // namespace

void TurnTakers::run(int threads) {
  std::vector<std::thread> spares;
  while (std::ssize(spares) < threads - 1) {
    spares.push_back(start_without_signals([this] { take_turns(true); }));
  }
  take_turns(false);
  needs_spares_.notify_all();
  for (std::thread& spare : spares) spare.join();
}

void TurnTakers::take_turns(bool is_spare) {
  std::unique_lock lock(mutex_);
  while (true) {
    if (is_spare) needs_spares_.wait(lock, [this] { return is_busy() || has_stopped_; });
    if (const std::optional<Instant> wake = limiter_.take_wake()) {
      lock.unlock();
      sleep_until(*wake);
      lock.lock();
    }
    // Other threads need the mutex if they are in a turn, or are to take the next.
    has_stopped_ = has_stopped_ || !work_.wait(turns_under_way_ == 0 && !is_busy());
    if (has_stopped_) return;

    const Instant began = clock_now();
    ++turns_under_way_;
    work_.turn();
    --turns_under_way_;
    note_turn(began, clock_now());
    if (is_busy()) needs_spares_.notify_all();
  }
}

void TurnTakers::note_turn(Instant began, Instant ended) {
  const Duration since = ended - std::exchange(last_turn_ended_, ended);
  time_in_turns_ = scaled(time_in_turns_, std::exp(-ratio(since, kMemory))) + (ended - began);
}

bool TurnTakers::is_busy() const {
  return time_in_turns_ > kMemory / 2;
}

}  // namespace weft
