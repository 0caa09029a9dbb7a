#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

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

  // A host that had taken part, and has said since `at` that it knows nothing of the operation. The
  // daemon under which the timeout runs out may have no time to ask.
  std::optional<uint16_t> lost_peer;

  Instant counted_from() const { return std::max(at, restarted_at); }

  // False if this is not the first restart, and so puts nothing off.
  bool note_restart(Instant now) {
    if (restarted_at > at) return false;
    restarted_at = now;
    return true;
  }

  // For an operation that is queued behind `other`, or is another rank's part of the same.
  void follow(const LastProgress& other) {
    if (other.at > at || (other.at == at && other.lost_peer)) lost_peer = other.lost_peer;
    at = std::max(at, other.at);
    restarted_at = std::max(restarted_at, other.restarted_at);
  }
};

}  // namespace weft
