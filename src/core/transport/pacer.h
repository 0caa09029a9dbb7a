#pragma once

#include "core/settings/settings.h"
#include "core/settings/timing.h"
#include "core/steering/path_room.h"

namespace weft {

// Spaces the packets that leave the leaf, so that no link is offered much more than it can carry.
//
// A window learns of lost capacity only by filling a queue, and until then the remaining links are
// offered all that they were before: when a link fails, when weights move traffic off a path, and
// again at the start of every step. But the worst case is known in advance, which is that every
// host of the leaf wants those links. So a host may always send at its share of them, and faster
// only by a little more than the fabric has just delivered for it. Queues then grow gently, and the
// windows still decide where they settle.
//
// A queue that stands is an overload in waiting: when its other senders stop, this host's packets
// leave it faster than the last hop can take them. So a host sends a little under its share while
// it sees a long one, which costs little, since the queue keeps the link busy.
//
// Rates are parts of the host's link. Times of sending are the link's own, as in Host::transmit.
class Pacer {
 public:
  Pacer(const Settings& settings, const Timing& timing);

  Instant opens_at() const { return opens_at_; }
  double rate() const { return rate_; }

  // `length` is in full packets.
  void packet_sent(double length, PathRoom room, Instant start);

  // `queue` is the recent mean delay in the fabric.
  void packets_delivered(int packets, Duration queue, Instant now);

  // What was delivered until now says nothing of the fabric as it has become.
  void forget();

 private:
  double gain() const;

  const Tuning& tuning_;
  const Timing& timing_;
  double allowed_ = 0;  // By what has been delivered, were all paths used as much as the busiest.
  double drain_ = 0;    // The part of the rate that is given up to shorten a queue.

  // These three are for the latest packet, which is taken to be like the next.
  double rate_ = 1;
  double fair_share_ = 1;
  double evenness_ = 1;

  Instant opens_at_;
  Instant last_start_;
  Instant counting_since_ = kNever;
  double delivered_ = 0;  // Since then, with what the last period left over.
};

}  // namespace weft
