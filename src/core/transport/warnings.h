#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/transport/lost_peers.h"
#include "core/wire/messages.h"

namespace weft {

// Half way to its timeout, a stalled host tells its group who holds it up. One that finds
// itself cut off names itself.
struct Warning {
  HostId witness;
  HostId culprit;
  std::string symptom;
  Instant heard_at;
};

// The latest warnings that a host has heard about one group. The first host to time out may be
// waiting for a peer that is stuck in an earlier operation; with these it can name the one at the
// chain's end.
class Warnings {
 public:
  // `idle_since` is when the stall began that it is about.
  void say(const Warning& warning, Instant idle_since = {});
  void hear(const Warning& warning);

  const std::optional<Warning>& last_said() const { return said_; }
  bool has_heard(Instant since) const { return heard_at_ && *heard_at_ > since; }

  // A warning goes to its own sender too, by way of the leaf. Whether one was said between these
  // times, and none has come back. Others' warnings still reach a host that only cannot send.
  bool is_unechoed(Instant since, Instant until) const;

  // Whether a warning that this host has said `since` has come back.
  bool has_echo(Instant since) const { return echoed_ && echoed_->heard_at > since; }

  // If this host's last warning has had no echo, the one before that had, if it was said `since`.
  const Warning* before_losing_touch(Instant since) const;

  // Whether a warning from `self` would tell the group something that it has not heard `since`.
  bool is_news(HostId self, HostId culprit, Instant since) const;

  // Whether `host` has itself said `since` that it is held up.
  bool is_waiting(HostId host, Instant since) const;

  // Of those heard `since`, the one that explains why `awaited` does not get on, if any does.
  const Warning* cause_behind(HostId self, HostId awaited, Instant since) const;

  // The warning in which `witness` has named `culprit`, if that is its latest and was heard
  // `since`.
  const Warning* accusation(HostId witness, HostId culprit, Instant since) const;

  // Whether a host other than `self` has named `culprit` `since`.
  bool is_named_by_another(HostId self, HostId culprit, Instant since) const;

  LostPeers& lost_peers() { return lost_peers_; }

 private:
  void keep(const Warning& warning);

  std::vector<Warning> heard_;  // One for each witness, the oldest first.
  std::optional<Warning> said_;
  std::optional<Instant> heard_at_;
  std::optional<Warning> echoed_;  // The last that has come back, as it was said.
  Instant unechoed_since_ = kNever;
  LostPeers lost_peers_;
};

}  // namespace weft
