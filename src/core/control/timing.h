#pragma once

#include <algorithm>

#include "core/settings/settings.h"

namespace weft {

// The control protocol's times. Except for time_to_listen(), none is critical: a wait that is too
// short costs a repeated message, and one that is too long a slower start.
struct ControlTiming {
  explicit ControlTiming(const Settings& settings)
      : first_retry(std::max(std::min<Duration>(settings.longest_stall(), 200ms),
                             6 * settings.control_delay)),
        poll_spacing(std::min<Duration>(settings.longest_stall() / 1000, 50us)),
        announcement_period(std::clamp<Duration>(settings.shape.hosts() * 200us, 500ms, 3s)) {}

  Duration next_retry(Duration last) const {
    return std::max(first_retry, std::min(2 * last, kLongestRetry));
  }

  // In this time every host that runs has announced its cabling twice.
  Duration time_to_listen() const { return 2 * announcement_period + first_retry; }

  static constexpr Duration kLongestRetry = 1s;

  // Between the pages of a plan that a host sends, on average.
  static constexpr Duration kPageSpacing = 25us;

  Duration first_retry;

  // Where processes can stall, answers must come no faster than a socket's buffer can hold them.
  // See PollWindow.
  Duration poll_spacing;

  // Between one host's announcements of its cabling. From 16,384 hosts a controller gets 5,500 a
  // second. It goes by the room for hosts, since a restored controller knows no more than that.
  Duration announcement_period;
};

}  // namespace weft
