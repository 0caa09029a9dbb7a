#pragma once

#include <cmath>

#include "core/base/random.h"
#include "core/base/time.h"

namespace weft {

// The gap between two events of a Poisson process, in units of its mean.
inline double exponential(Random& random) {
  return -std::log(1 - random.unit());
}

// Whether `time` falls in one of the bursts that start at Poisson times, last for `length` each,
// and together cover `share` of all time.
//
// Time is cut into slots of that length, and each slot's starts are drawn from the seed and the
// slot's number. So the bursts need no state, and do not depend on when packets ask about them.
inline bool is_in_burst(uint64_t seed, Duration length, double share, Duration time) {
  if (share <= 0 || share >= 1) return share >= 1;
  const double starts_per_slot = -std::log(1 - share);  // Bursts may overlap.
  const int64_t slot = time / length;
  const double phase = ratio(time % length, length);
  const auto has_start = [&](int64_t number, double after, double until) {
    Random random(mix(seed, number));
    double start = 0;
    while (start <= after) start += exponential(random) / starts_per_slot;
    return start <= until;
  };
  return has_start(slot, 0, phase) || has_start(slot - 1, phase, 1);
}

}  // namespace weft
