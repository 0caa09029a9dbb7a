#include "io/clock.h"

#include <sys/random.h>

#include <algorithm>
#include <atomic>
#include <cerrno>

#include "core/base/check.h"

namespace weft {

Instant clock_now() {
  timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return Instant(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
}

// A delay between the two readings can only make their difference too small.
Duration time_suspended() {
  static std::atomic<Duration> longest{};
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  const Duration reading = Instant(time.tv_sec * 1s + time.tv_nsec * 1ns) - clock_now();
  Duration known = longest;
  while (reading > known && !longest.compare_exchange_weak(known, reading)) {
  }
  return std::max(known, reading);
}

Calendar read_calendar() {
  return {clock_now(), std::chrono::system_clock::now()};
}

Duration thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

void sleep_until(Instant time) {
  const timespec until = to_timespec(time.time_since_epoch());
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, nullptr) == EINTR) {
  }
}

timespec to_timespec(Duration duration) {
  const int64_t nanoseconds = std::chrono::ceil<std::chrono::nanoseconds>(duration).count();
  return {.tv_sec = nanoseconds / 1'000'000'000, .tv_nsec = nanoseconds % 1'000'000'000};
}

void fill_with_entropy(std::span<std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t filled = getrandom(bytes.data(), bytes.size(), 0);
    WEFT_CHECK(filled > 0 || errno == EINTR);
    if (filled > 0) bytes = bytes.subspan(filled);
  }
}

uint64_t fresh_seed() {
  uint64_t seed = 0;
  fill_with_entropy(std::as_writable_bytes(std::span(&seed, 1)));
  return seed;
}

}  // namespace weft
