#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "config/cluster.h"

namespace weft {

// Lets a host wake less often the deeper it is into a long call. On a crowded machine each wake
// finds the caches cold, and costs as much as ten packets. A late packet matters only at the ends
// of a call, so the tick stays a small part of the time that the call's bytes have taken so far.
// See journal/what-a-wake-costs.md.
class BulkTick {
 public:
  explicit BulkTick(const ClusterPlan& plan)
      : rate_(plan.settings.link_rate),
        usual_(plan.network.shaped ? plan.network.tick : 0s),
        longest_(std::max(usual_, plan.network.shaped ? plan.network.bulk_tick : 0s)) {}

  Duration longest() const { return longest_; }

  // The tick, for a host that has ever sent `bytes`, and has so many `operations` under way.
  Duration at(Instant now, uint64_t bytes, int operations) {
    const bool has_paused = now > sent_at_ + kPause;
    if (std::exchange(operations_, operations) != operations || has_paused) bytes_ = 0;
    const uint64_t more = bytes - std::exchange(ever_sent_, bytes);
    if (more > 0) sent_at_ = now;
    bytes_ += more;
    const double seconds = static_cast<double>(bytes_) / rate_.bytes_in(1s);
    return std::clamp(from_seconds(std::min(seconds / kTicksInCall, 1.0)), usual_, longest_);
  }

 private:
  static constexpr int kTicksInCall = 32;
  static constexpr Duration kPause = 1s;

  Rate rate_;
  Duration usual_;
  Duration longest_;
  int operations_ = 0;
  Instant sent_at_;
  uint64_t ever_sent_ = 0;
  uint64_t bytes_ = 0;  // Since a pause, or the start or end of an operation.
};

}  // namespace weft
