#pragma once

#include <array>
#include <cstdint>

#include "core/base/time.h"

namespace weft {

// How late packets have lately been that were not lost, where no one link or peer is the cause.
// Each needless wait lengthens the next, as a needless timeout does in TCP. Only prompt packets
// shorten the figure again, so silence keeps it long.
class LatenessEstimate {
 public:
  // Delays up to `usual` are not late.
  explicit LatenessEstimate(Duration usual) : usual_(usual) {}

  // Zero on a host and a network that keep up.
  Duration value() const { return value_; }

  // A packet has just been read, after waiting so long for this host's processor. One stall says
  // little about the next, so it takes two.
  void note_wait(Duration wait, Instant now) { note(wait, /*needs_another=*/true, now); }

  // An answer has just come from a peer, or round a cable. One `source` that is late has trouble of
  // its own, so it takes three at about one time.
  void note_answer(uint64_t source, Duration delay, Instant now);

 private:
  struct LateAnswer {
    uint64_t source = 0;
    Duration delay{};
    Instant at = Instant::min();
  };

  void note(Duration delay, bool needs_another, Instant now);

  Duration usual_;
  Duration value_{};
  Instant holds_until_;

  // Delays that overlap in time have one cause, and count as one stall.
  Duration stall_{};
  Duration stall_before_{};
  Instant stall_ended_at_ = Instant::min();

  std::array<LateAnswer, 3> late_answers_;  // Of different sources, the latest first.
};

}  // namespace weft
