#pragma once

#include <algorithm>

#include "core/settings/timing.h"

namespace weft {

// How much of the last round trip or so a link has stood idle, as time to take off a delay stamp.
class IdleMeter {
 public:
  IdleMeter(const Settings& settings, const Timing& timing)
      : rate_(settings.link_rate),
        memory_(static_cast<double>(timing.feedback.count())),
        fading_(1 / memory_),
        weight_(settings.tuning.idle_weight * ratio(timing.queue_unit, timing.feedback)) {}

  // A packet that arrived at `arrived_at` starts to leave.
  void count(int bytes, Instant arrived_at, Instant now) {
    const auto gap = static_cast<double>(std::max(arrived_at - free_at_, Duration()).count());
    const double kept =
        std::max(1 - static_cast<double>((now - last_start_).count()) * fading_, 0.0);
    idle_ = std::min(idle_ * kept + gap, memory_);
    last_start_ = now;
    free_at_ = now + rate_.time_for(bytes);
  }

  Duration credit() const { return Duration(static_cast<int64_t>(idle_ * weight_)); }

 private:
  Rate rate_;
  double memory_;  // In ticks, like idle_.
  double fading_;
  double weight_;
  double idle_ = 0;
  Instant last_start_;
  Instant free_at_;
};

}  // namespace weft
