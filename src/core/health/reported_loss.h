#pragma once

#include <algorithm>
#include <cmath>
#include <map>

#include "core/settings/timing.h"
#include "core/wire/health_messages.h"

namespace weft {

// What hosts have reported of the data that was to cross one link. A loaded link carries far more
// data than probes, so this tells sooner how much is lost, though not which link of a path lost it.
class ReportedLoss {
 public:
  void add(const LossReport& report, const Timing& timing, Instant now) {
    // Nobody counts the packets that cross a link, but they cannot outnumber what it could have
    // carried. So this is the least that the loss can be.
    const Duration window = window_of(timing);
    share_ = share_ * std::exp(-ratio(now - std::exchange(reported_at_, now), window)) +
             report.losses * ratio(timing.packet, window);
    heavy_since_ = share_ >= kHeavy ? std::min(heavy_since_, now) : kNever;
    has_been_heavy_ |= share_ >= kHeavy;
    if (report.is_explained) return;
    losses_ = std::min(losses_ + report.losses, kMostLosses);
    count_ = std::min(count_ + 1, kMostCounted);
    lost_at_[report.far_leaf.is_leaf() ? report.far_leaf : NodeId()] = now;
  }

  // The share that is lost, if it has been enough to fail a link for `least` up to now. Else 0.
  double heavy_share(Duration least, const Timing& timing, Instant now) const {
    const bool lasts =
        heavy_since_ <= reported_at_ - least && now < reported_at_ + window_of(timing);
    return lasts ? share_ : 0;
  }

  bool has_been_heavy() const { return has_been_heavy_; }

  // These leave out the reports that a gray link elsewhere may explain.
  int count() const { return count_; }
  int losses() const { return losses_; }
  bool has_several_losses() const { return losses_ >= kSeveral; }
  int far_leaves() const { return static_cast<int>(lost_at_.size() - lost_at_.count(NodeId())); }

  // The latest report for each far leaf. Those that name none are under NodeId().
  const std::map<NodeId, Instant>& lost_at() const { return lost_at_; }

 private:
  static constexpr double kHeavy = 0.007;
  static constexpr int kSeveral = 3;
  static constexpr int kMostCounted = 32;
  static constexpr int kMostLosses = 1 << 20;

  // Long enough for several rounds of reports, and for 0.3% not to pass for heavy by chance.
  static Duration window_of(const Timing& timing) {
    return std::max(3 * timing.probe_return, 1000 * timing.packet);
  }

  double share_ = 0;
  Instant reported_at_;
  Instant heavy_since_ = kNever;
  bool has_been_heavy_ = false;
  int count_ = 0;
  int losses_ = 0;
  std::map<NodeId, Instant> lost_at_;
};

}  // namespace weft
