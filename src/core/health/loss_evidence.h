#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace weft {

// The one statistical test: does a route lose 1% of its probes, and so count as failed, or 0.3%,
// and so beat having no link? Each probe adds the logarithm of how much likelier its fate is under
// the first. The sum never falls below zero (Page's CUSUM), so a long clean past cannot hide a new
// fault, and a burst counts in full.
class LossEvidence {
 public:
  // The loss at which the sum neither rises nor falls. The higher one tells a failed link from a
  // cable that loses 0.3% each way, but needs over twice the evidence against a loss of just 1%.
  static constexpr double kQuick = 0.0058;
  static constexpr double kStrict = 0.008;

  explicit LossEvidence(double break_even)
      : per_return_(-kPerLoss * break_even / (1 - break_even)) {}
  LossEvidence() : LossEvidence(kQuick) {}

  void count(bool is_lost, Instant now) {
    const double step = is_lost ? kPerLoss : per_return_;
    score_ = std::clamp(score_ + step, 0.0, kHighest);
    total_ += step;
    sent_ = score_ > 0 ? sent_ + 1 : 0;
    lost_ = score_ > 0 ? lost_ + is_lost : 0;
    lost_in_a_row_ = is_lost ? lost_in_a_row_ + 1 : 0;
    returned_in_a_row_ = is_lost ? 0 : returned_in_a_row_ + 1;
    if (is_lost) lost_at_ = now;
  }

  // The latest losses may have been a stall's, so all that speaks against the route is dropped.
  // What spoke for it before them still holds: without that, a route could never be found sound
  // where stalls come more often than a probation lasts.
  LossEvidence after_stall() const {
    LossEvidence kept;
    kept.per_return_ = per_return_;
    kept.total_ = std::min(total_ - lost_in_a_row_ * kPerLoss, 0.0);
    return kept;
  }

  bool has_lost() const { return lost_at_ != Instant::min(); }
  bool has_lost_lately() const { return has_lost() && returned_in_a_row_ < kReturnsThatCalm; }

  // Rising degrees of proof.
  bool is_troubled() const { return score_ > kTrouble; }
  bool may_have_failed() const { return score_ > kMayFail; }
  bool has_failed() const { return score_ > kFailure; }

  // Whether enough probes have returned to rule out a loss of 1%: 1,700, if none was lost.
  bool is_sound() const { return total_ < kSound; }

  // Since the sum last left zero.
  double loss() const { return lost_ / std::max(sent_, 1.0); }

  int returned_in_a_row() const { return returned_in_a_row_; }
  int lost_in_a_row() const { return lost_in_a_row_; }
  Instant lost_at() const { return lost_at_; }

 private:
  static constexpr double kPerLoss = 1.204;
  static constexpr double kAtFirst = 2;
  static constexpr double kTrouble = 3.5;
  static constexpr double kMayFail = 6;
  static constexpr double kFailure = 10.5;
  static constexpr double kHighest = 14;
  static constexpr double kSound = -12;

  // The sum takes 2,000 probes to fall from its highest, long after a passing fault is over.
  static constexpr int kReturnsThatCalm = 256;

  double per_return_;
  double score_ = kAtFirst;
  double total_ = 0;  // The same sum, without its floor.
  double sent_ = 0;
  int lost_ = 0;
  int lost_in_a_row_ = 0;
  int returned_in_a_row_ = 0;
  Instant lost_at_ = Instant::min();
};

}  // namespace weft
