#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace weft {

// Decides when a thread that expects an event looks for it and does not sleep. That saves a
// wake-up, which takes longer than a small operation's work. It stops where it does not pay: if
// events come too late, or if another thread wants the core. journal/brief-polling.md has figures.
class PollBudget {
 public:
  static constexpr Duration kLongestPoll = 100us;

  // Until when to poll, before a wait that begins `now`.
  Instant grant(Instant now) const { return now < rests_until_ ? now : now + kLongestPoll; }

  void note_poll(Instant began, Instant ended, bool found_event) {
    const Duration spent = ended - began;
    // A poll overruns if it has yielded to a thread that kept the core. A sleeper would have been
    // woken ahead of that thread.
    if (found_event && spent <= 2 * kLongestPoll) {
      wasted_ = std::max(wasted_ - kWorthOfAnEvent, Duration());
    } else if ((wasted_ += spent) >= kMostWaste) {
      rests_until_ = ended + kRestPerWaste * std::min(spent, kLongestRest / kRestPerWaste);
      wasted_ = kMostWaste;
    }
  }

 private:
  static constexpr Duration kWorthOfAnEvent = 50us;
  static constexpr Duration kMostWaste = 4 * kLongestPoll;
  static constexpr int kRestPerWaste = 200;
  static constexpr Duration kLongestRest = 1s;

  Duration wasted_{};
  Instant rests_until_{};
};

}  // namespace weft
