#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace weft {

// What an operation's timeout is counted from. It is kept with the ranks, and outlives the daemon.
//
// Progress is what cannot happen again and again: a rank makes the call, new bytes arrive or are
// acknowledged, or an earlier operation of the queue ends. A restart is none, and no peer is told
// that it is. But the first restart since the last progress does begin this host's own wait afresh,
// since the host could not hear of progress while it was away.
struct LastProgress {
  Instant at;
  Instant restarted_at;  // The first restart after `at`, if it is later than that.

  Instant counted_from() const { return std::max(at, restarted_at); }

  // False if this is not the first restart, and so puts nothing off.
  bool note_restart(Instant now) {
    if (restarted_at > at) return false;
    restarted_at = now;
    return true;
  }

  // For an operation that is queued behind `other`, or is another rank's part of the same.
  void follow(const LastProgress& other) {
    at = std::max(at, other.at);
    restarted_at = std::max(restarted_at, other.restarted_at);
  }
};

// When the first of a queue's calls times out. Each counts from its own progress, or from that of
// any call before it.
class QueueDeadline {
 public:
  // In the order of the queue. A timeout of Duration::max() never runs out.
  void add(const LastProgress& own, Duration timeout) {
    so_far_.follow(own);
    if (timeout != Duration::max() && so_far_.counted_from() + timeout < at()) {
      last_progress_ = so_far_;
      timeout_ = timeout;
    }
  }

  Instant at() const {
    return timeout_ == Duration::max() ? kNever : last_progress_.counted_from() + timeout_;
  }

  // Of the call that times out then.
  const LastProgress& last_progress() const { return last_progress_; }
  Duration timeout() const { return timeout_; }

 private:
  LastProgress so_far_;
  LastProgress last_progress_;
  Duration timeout_ = Duration::max();
};

}  // namespace weft
