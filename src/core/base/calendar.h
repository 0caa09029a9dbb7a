#pragma once

#include <chrono>
#include <cstdint>

#include "core/base/time.h"

namespace weft {

// A reading of a machine's wall clock. Unlike an Instant, it can be compared with one from another
// machine, or from before a reboot. It may be wrong by any amount, which must cost only time.
using Date = std::chrono::sys_time<std::chrono::nanoseconds>;

// Tells the date from a driver's clock. It is set once, so a step of the wall clock never makes a
// running node's dates go back.
class Calendar {
 public:
  // For nodes that all read one clock, whose origin then serves as the epoch.
  Calendar() = default;

  Calendar(Instant time, Date date) : origin_(within_era(date) - since_origin(time)) {}

  Date date_of(Instant time) const { return origin_ + since_origin(time); }

 private:
  // Packets carry dates from 1970 to 2116. A clock outside this era, which ends in 2097 and so
  // leaves room for the longest run, is read as one that is wrong by a whole number of eras.
  static constexpr Date::duration kEra{int64_t{7} << 59};

  static Date within_era(Date date) { return Date((date.time_since_epoch() % kEra + kEra) % kEra); }

  static Date::duration since_origin(Instant time) {
    return std::chrono::floor<Date::duration>(time.time_since_epoch());
  }

  Date origin_;
};

}  // namespace weft
