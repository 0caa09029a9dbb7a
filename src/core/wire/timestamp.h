#pragma once

#include <cstdint>

#include "core/base/time.h"

namespace weft {

// A reading of some host's clock, in units of 16 ns. It wraps every 69 s, so only the difference
// between two means anything. That of readings from two clocks is a Timestamp again: a delay, plus
// an offset that is unknown but nearly constant.
struct Timestamp {
  static constexpr Duration kUnit = 16ns;
  static constexpr Duration kPeriod = kUnit * (int64_t{1} << 32);

  uint32_t bits = 0;

  static constexpr Timestamp of(Instant time) {
    return {static_cast<uint32_t>(time.time_since_epoch() / kUnit)};
  }
  constexpr Timestamp minus(Timestamp earlier) const { return {bits - earlier.bits}; }
  constexpr Duration since(Timestamp earlier) const {
    return static_cast<int32_t>(bits - earlier.bits) * kUnit;
  }

  // For a past reading of the same clock. One that seems to lie ahead, by more than a link's clock
  // can, has waited out a pause of over half a period.
  constexpr Duration age_at(Instant now) const {
    const Duration age = of(now).since(*this);
    return age < -100ms ? age + kPeriod : age;
  }

  bool operator==(const Timestamp&) const = default;
};

}  // namespace weft
