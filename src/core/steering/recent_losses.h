#pragma once

#include <algorithm>
#include <cstdint>

#include "core/steering/path_report.h"

namespace weft {

// The part of the last few thousand runs of packets that were lost.
class RecentLosses {
 public:
  void count_run() {
    if (++runs_ < kMostRuns) return;
    runs_ /= 2;
    lost_ /= 2;
  }
  void count_loss(Instant now) {
    lost_ = std::min<uint16_t>(lost_ + 1, runs_);
    lost_at_ = now;
  }

  // 0 unless it is worth telling the operator. A path that dies takes a few packets with it.
  double part_to_report(Instant now) const {
    const bool is_news = lost_ >= kFewestLosses && lost_ * kRunsPerLoss >= runs_ &&
                         now - lost_at_ <= kTroubleIsNewsFor;
    return is_news ? static_cast<double>(lost_) / runs_ : 0;
  }

 private:
  static constexpr int kMostRuns = 8192;
  static constexpr int kFewestLosses = 32;
  static constexpr int kRunsPerLoss = 100;

  Instant lost_at_{};
  uint16_t runs_ = 0;
  uint16_t lost_ = 0;
};

}  // namespace weft
