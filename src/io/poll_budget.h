#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace weft {

// Decides when a thread that expects an event looks for it and does not sleep. That saves a
// wake-up, which takes longer than a small operation's work. It stops where it does not pay: if
// events come too late, or if another thread wants the core. journal/brief-polling.md has figures.
class PollBudget {
 public:
  // The usual poll outlasts the answer of a peer that has to be woken. Otherwise two that have both
  // slept would each find that polling does not pay. Nor is one lost time slice a reason to rest.
  struct Terms {
    Duration longest_poll = 300us;
    Duration worth_of_an_event = 100us;
    Duration most_waste = 10ms;
  };

  PollBudget() = default;
  explicit PollBudget(Terms terms) : terms_(terms) {}

  // Until when to poll, before a wait that begins `now`.
  Instant grant(Instant now) const { return now < rests_until_ ? now : now + terms_.longest_poll; }

  void note_poll(Instant began, Instant ended, bool found_event) {
    const Duration spent = ended - began;
    // A poll overruns if it has yielded to a thread that kept the core. A sleeper would have been
    // woken ahead of that thread.
    if (found_event && spent <= 2 * terms_.longest_poll) {
      wasted_ = std::max(wasted_ - terms_.worth_of_an_event, Duration());
    } else if ((wasted_ += spent) >= terms_.most_waste) {
      rests_until_ = ended + kRestPerWaste * std::min(spent, kLongestRest / kRestPerWaste);
      wasted_ = terms_.most_waste;
    }
  }

 private:
  static constexpr int kRestPerWaste = 200;
  static constexpr Duration kLongestRest = 1s;

  Terms terms_;
  Duration wasted_{};
  Instant rests_until_{};
};

}  // namespace weft
