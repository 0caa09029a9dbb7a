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

  LossEvidence() : LossEvidence(kQuick, {}) {}
  LossEvidence(double break_even, Instant now)
      : per_return_(-kPerLoss * break_even / (1 - break_even)), troubled_at_(now) {}

  // For data, whose losses are reported in batches, and whose deliveries are only estimated.
  void count_batch(int lost, double delivered) {
    score_ = std::max(score_ + delivered * per_return_, 0.0);
    sent_ = (score_ > 0 ? sent_ + delivered : 0) + lost;
    lost_ = (score_ > 0 ? lost_ : 0) + lost;
    score_ = std::min(score_ + lost * kPerLoss, kHighest);
  }

  void count(bool is_lost, Instant now) {
    const double step = is_lost ? kPerLoss : per_return_;
    score_ = std::clamp(score_ + step, 0.0, kHighest);
    since_trouble_ += step;
    sent_ = score_ > 0 ? sent_ + 1 : 0;
    lost_ = score_ > 0 ? lost_ + is_lost : 0;
    lost_in_a_row_ = is_lost ? lost_in_a_row_ + 1 : 0;
    returned_in_a_row_ = is_lost ? 0 : returned_in_a_row_ + 1;
    if (!is_lost) return;
    lost_at_ = now;
    if (!is_troubled()) return;
    troubled_at_ = now;
    since_trouble_ = 0;
  }

  bool has_lost_lately() const {
    return lost_at_ != Instant::min() && returned_in_a_row_ < kReturnsThatCalm;
  }

  // Rising degrees of suspicion. A route starts between the first two.
  bool is_in_doubt() const { return score_ > kAlarm / 2; }
  bool is_alarming() const { return score_ > kAlarm && has_lost_lately(); }
  bool is_troubled() const { return score_ > kTrouble; }
  bool has_failed() const { return score_ > kFailure; }

  // Whether it has had no trouble since `time`, and enough probes to be sure.
  bool is_sound_since(Instant time) const {
    return troubled_at_ <= time && since_trouble_ < kSound;
  }

  // These count from when the sum last left zero.
  int lost() const { return lost_; }
  double loss() const { return lost_ / std::max(sent_, 1.0); }

  int returned_in_a_row() const { return returned_in_a_row_; }
  int lost_in_a_row() const { return lost_in_a_row_; }
  Instant lost_at() const { return lost_at_; }

 private:
  static constexpr double kPerLoss = 1.204;
  static constexpr double kAlarm = 2;
  static constexpr double kTrouble = 3.5;
  static constexpr double kFailure = 10.5;
  static constexpr double kHighest = 14;
  static constexpr double kSound = -12;

  // The sum takes 1,700 probes to fall from its highest, long after a passing fault is plainly
  // over.
  static constexpr int kReturnsThatCalm = 256;

  double per_return_;
  double score_ = kAlarm;
  double since_trouble_ = 0;
  double sent_ = 0;
  int lost_ = 0;
  int lost_in_a_row_ = 0;
  int returned_in_a_row_ = 0;
  Instant troubled_at_;
  Instant lost_at_ = Instant::min();
};

}  // namespace weft
