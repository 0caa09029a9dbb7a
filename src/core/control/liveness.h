#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

#include "core/base/time.h"

namespace weft {

// Whether a host or a switch answers the controller's polls.
struct Liveness {
  bool has_answered = false;
  Instant unanswered_since = kNever;
  uint64_t unanswered_polls = 0;

  // How it has shown, since its last answer, that it runs but cannot be talked to.
  std::string mismatch;
  Instant mismatch_at = Instant::min();

  void note_poll(Instant now) {
    ++unanswered_polls;
    unanswered_since = std::min(unanswered_since, now);
  }
  void note_answer() { *this = {.has_answered = true}; }

  // Polls are counted as well as time, because it may have been the controller that stalled,
  // waiting for its store.
  bool is_silent(Instant now) const { return unanswered_polls >= 3 && unanswered_since < now - 1s; }
  bool answers(Instant now) const { return has_answered && !is_silent(now); }

  // Such a host is polled once a second, and gives itself away each time.
  bool is_mismatched(Instant now) const { return mismatch_at > now - 5s; }
};

}  // namespace weft
