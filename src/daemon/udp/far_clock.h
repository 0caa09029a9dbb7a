#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace weft {

// Translates a neighbour's times to ours, taking the offset between the clocks from the quickest
// datagram of the last second or two.
class FarClock {
 public:
  Instant translate(Instant sent, Instant received) {
    if (received >= window_end_) {
      earlier_ = received < window_end_ + kWindow ? recent_ : Duration::max();
      recent_ = Duration::max();
      window_end_ = received + kWindow;
    }
    recent_ = std::min(recent_, received - sent);
    return sent + std::min(recent_, earlier_);
  }

 private:
  static constexpr Duration kWindow = 1s;

  Instant window_end_{};
  Duration recent_ = Duration::max();
  Duration earlier_ = Duration::max();
};

}  // namespace weft
