#pragma once

#include <cstdint>

#include "core/base/time.h"

namespace weft {

// The speed of a link.
class Rate {
 public:
  constexpr Rate() = default;

  static constexpr Rate from_bits_per_second(double bits) {
    Rate rate;
    rate.bits_per_second_ = bits;
    rate.ticks_per_byte_ = 8.0 * Duration::period::den / bits;
    return rate;
  }

  constexpr double bits_per_second() const { return bits_per_second_; }
  constexpr double bytes_per_second() const { return bits_per_second_ / 8; }

  // Rounded up, so that nothing ever runs faster than its link.
  constexpr Duration time_for(int64_t bytes) const {
    return Duration(static_cast<int64_t>(static_cast<double>(bytes) * ticks_per_byte_ + 0.999));
  }

  constexpr double bytes_in(Duration duration) const {
    return static_cast<double>(duration.count()) / ticks_per_byte_;
  }

  constexpr Rate operator*(double share) const {
    return from_bits_per_second(bits_per_second_ * share);
  }

 private:
  double bits_per_second_ = 0;
  double ticks_per_byte_ = 0;
};

}  // namespace weft
