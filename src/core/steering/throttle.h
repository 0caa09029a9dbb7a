#pragma once

#include <algorithm>

#include "core/settings/settings.h"
#include "core/settings/timing.h"
#include "core/steering/path_policy.h"

namespace weft {

// Slows a host's packets to one leaf at the very moment that it loses paths there.
//
// A window finds out only by filling a queue, which overloads the remaining links for several round
// trips. But the worst case is known in advance: every host of the leaf wants them too. So the host
// drops to its share of that case, and climbs from there by the idle time that the stamps show,
// which runs out before a queue begins. It goes only just below that share, and does nothing while
// enough paths are left.
class Throttle {
 public:
  Throttle(const Settings& settings, const Timing& timing);

  void set_usable_paths(int paths);

  Instant opens_at() const { return opens_at_; }

  void packet_sent(Instant now) {
    if (fair_share_ < 1) charge(now);
  }

  void learn(const PathSample& sample, Instant now) {
    if (fair_share_ < 1) adjust(sample, now);
  }

 private:
  void charge(Instant now);
  void adjust(const PathSample& sample, Instant now);
  Duration spacing() const { return scaled(packet_, 1 / (fair_share_ * boost_)); }

  Instant opens_at_;
  Instant climbs_from_;
  double fair_share_ = 1;  // Of the host's link.
  double boost_ = 1;       // What it has found room for, as a multiple of that.
  bool is_binding_ = false;
  bool has_fallen_ = false;  // Since the last packet.
  int paths_needed_;
  double gain_;
  Duration packet_;
  Duration round_trip_;
  Duration idle_stamp_;
  Duration tolerated_delay_;
};

}  // namespace weft
