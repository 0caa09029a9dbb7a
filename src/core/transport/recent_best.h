#pragma once

#include <algorithm>
#include <functional>
#include <utility>

#include "core/base/time.h"

namespace weft {

// The least of the samples of the last five to ten seconds that had any, or with std::greater the
// greatest.
template <typename Better = std::less<>>
class RecentBest {
 public:
  explicit RecentBest(Duration at_first) : latest_(at_first), before_(at_first) {}

  void add(Duration sample, Instant now) {
    if (now >= period_ends_) {
      before_ = std::exchange(latest_, sample);
      period_ends_ = now + kPeriod;
    }
    latest_ = std::min(latest_, sample, Better());
  }
  Duration value() const { return std::min(latest_, before_, Better()); }

 private:
  static constexpr Duration kPeriod = 5s;

  Duration latest_;
  Duration before_;
  Instant period_ends_ = Instant::min();
};

}  // namespace weft
