#pragma once

#include <optional>

#include "core/base/time.h"
#include "core/topology/node_id.h"

namespace weft {

// What one host knows of a member of a group that has lost its ranks. An operation that needs them
// never ends, though its other hosts may have much left to send, so that it has not stalled. Its
// ranks then make no further calls, and in the group's other queues they would seem the culprits.
class LostPeers {
 public:
  static constexpr const char* kSymptom =
      "restarted, and its ranks stayed away; if they are gone, form the group again";

  // The peer knows nothing of an operation in which it had taken part.
  void note_lost(HostId peer, Instant now) {
    if (!found_) found_ = {peer, now};
    if (found_->peer == peer) confirmed_at_ = now;
  }
  void hear(HostId peer, Instant now) { told_ = {peer, now}; }
  void note_present(HostId peer) {
    if (found_ && found_->peer == peer) found_.reset();
    if (told_ && told_->peer == peer) told_.reset();
  }

  // Ranks need a while to come back to a new daemon, so a peer counts only after half a timeout.
  std::optional<HostId> find(Duration timeout, Instant now) const {
    if (is_lasting(timeout, now)) return found_->peer;
    if (told_ && told_->at > now - timeout / 2) return told_->peer;
    return std::nullopt;
  }

  // The peer of whom to tell the group, unless this host or another has just done so.
  std::optional<HostId> take_news(Duration timeout, Instant now) {
    if (!is_lasting(timeout, now) || (told_ && told_->at > now - timeout / 4)) return std::nullopt;
    hear(found_->peer, now);
    return found_->peer;
  }

 private:
  struct Loss {
    HostId peer;
    Instant at;
  };

  bool is_lasting(Duration timeout, Instant now) const {
    return found_ && confirmed_at_ - found_->at >= timeout / 2 && confirmed_at_ > now - timeout / 2;
  }

  std::optional<Loss> found_;  // By this host, and when it first did.
  Instant confirmed_at_;       // When the peer last said so.
  std::optional<Loss> told_;   // To the group, and when last.
};

}  // namespace weft
