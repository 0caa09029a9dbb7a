#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace weft {

// Tells whether a send is late: whether it has once stood still for its whole timeout before it had
// a turn. Its job may have gone on from another host meanwhile, so a late send must not replace
// what others have sent (see turns.h).
//
// It goes with the send from the call to the turn, so time counts wherever the send waits, whatever
// is paused, and whether or not an application is connected.
class TurnDeadline {
 public:
  // For how long the machine has been suspended since it started. Its clock leaves that time out.
  using TimeSuspended = Duration (*)();

  // `at` is by a clock that includes it. All other times are by the ordinary one.
  TurnDeadline(
      Instant at, Duration timeout, TimeSuspended suspended = [] { return Duration(); })
      : at_(at), timeout_(timeout), suspended_(suspended) {}

  Instant at() const { return at_; }
  bool has_passed(Instant now) const { return now + suspended_() >= at_; }

  // Of the send itself, or of those that it waits behind. A late send stays late.
  void note_progress(Instant when) {
    when += suspended_();
    if (when < at_) at_ = std::max(at_, when + timeout_);
  }

 private:
  Instant at_;
  Duration timeout_;
  TimeSuspended suspended_;
};

}  // namespace weft
