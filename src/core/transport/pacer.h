#pragma once

#include "core/settings/settings.h"
#include "core/settings/timing.h"

namespace weft {

// Spaces the packets that leave the leaf, while paths are missing.
//
// A window learns of lost capacity only by filling a queue, and until then the remaining links are
// offered all that they were before: when a link fails, and again at the start of every step. But
// the worst case is known in advance, which is that every host of the leaf wants those links. So a
// host may always send at its share of them, and faster only by a little more than the fabric has
// just delivered for it. Queues then grow gently, and the windows still decide where they settle.
//
// Rates are parts of the host's link. Times of sending are the link's own, as in Host::transmit.
class Pacer {
 public:
  Pacer(const Settings& settings, const Timing& timing);

  Instant opens_at() const { return opens_at_; }

  // `length` is in full packets. The rate is never held below `fair_share`.
  void packet_sent(double length, double fair_share, Instant start);

  void packets_delivered(int packets, Instant now);

  // What was delivered until now says nothing of the fabric as it has become.
  void forget();

 private:
  const Timing& timing_;
  double gain_;
  double allowed_ = 0;  // By what has been delivered.
  double rate_ = 1;     // For the latest packet, like the next.
  double fair_share_ = 1;
  Instant opens_at_;
  Instant last_start_;
  Instant counting_since_ = kNever;
  int delivered_ = 0;  // Since then.
};

}  // namespace weft
