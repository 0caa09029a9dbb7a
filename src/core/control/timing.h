#pragma once

#include <algorithm>

#include "core/settings/settings.h"

namespace weft {

// The control protocol's times. None is critical: a wait that is too short costs a repeated
// message, and one that is too long a slower start.
struct ControlTiming {
  explicit ControlTiming(const Settings& settings)
      : first_retry(std::max(std::min<Duration>(settings.longest_stall(), 200ms),
                             6 * settings.control_delay)),
        poll_spacing(std::min<Duration>(settings.longest_stall() / 1000, 50us)) {}

  Duration next_retry(Duration last) const {
    return std::max(first_retry, std::min(2 * last, kLongestRetry));
  }

  static constexpr Duration kLongestRetry = 1s;

  // Between the pages of a plan that a host sends, on average.
  static constexpr Duration kPageSpacing = 25us;

  Duration first_retry;

  // Where processes can stall, answers must come no faster than a socket's buffer can hold them.
  // See PollWindow.
  Duration poll_spacing;
};

}  // namespace weft
