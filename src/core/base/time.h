#pragma once

#include <chrono>
#include <cstdint>

namespace weft {

using namespace std::chrono_literals;

// A sixteenth of a nanosecond: fine enough for a 3 ns acknowledgement at 400 Gb/s, and good for
// 18 years of uptime, where picoseconds would overflow after 106 days.
using Duration = std::chrono::duration<int64_t, std::ratio<1, 16'000'000'000>>;

// Has no now(): the time is always handed in by a driver, which also chooses the origin.
struct DriverClock {};
using Instant = std::chrono::time_point<DriverClock, Duration>;

inline constexpr Instant kNever = Instant::max();

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

constexpr Duration scaled(Duration duration, double factor) {
  return Duration(static_cast<int64_t>(static_cast<double>(duration.count()) * factor));
}

constexpr double ratio(Duration numerator, Duration denominator) {
  return static_cast<double>(numerator.count()) / static_cast<double>(denominator.count());
}

}  // namespace weft
