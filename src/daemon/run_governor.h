#pragma once

#include <algorithm>
#include <utility>

#include "core/base/time.h"

namespace weft {

// Decides how many packets a stream sends at once, and so how many in a row may take one path.
//
// The kernel charges for each message, and a message can hold many packets only if they share a
// path. But such runs are bursts, which slow a full fabric down. So they grow only while the
// thread that sends them is nearly always busy, and shrink once it has time to spare.
class RunGovernor {
 public:
  explicit RunGovernor(int longest) : longest_(longest) {}

  int run_length() const { return length_; }

  // Before a turn on a fast link, the thread had nothing to do for `idle`, and then packets waited
  // for it for `late`. Neither that nor a pause between operations is time to spare.
  void note_wait(Duration idle, Duration late) {
    reviewed_at_ += late;
    lull_.idle += idle;
  }

  // The thread has worked from `began` to `ended`, and has sent so many packets meanwhile.
  void note_turn(Instant began, Instant ended, int packets) {
    busy_ += ended - began;
    packets_ += packets;
    if (packets < kLeastBatch) {
      lull_.packets += packets;
    } else if (const Lull lull = std::exchange(lull_, {}); lull.is_pause()) {
      reviewed_at_ += lull.idle;
    }
    if (packets_ < kPacketsPerReview) return;
    const double load = ratio(busy_, std::max(ended - reviewed_at_, Duration(1)));
    if (load > kBusy) length_ = std::min(2 * length_, longest_);
    // The pause between two operations makes one review seem relaxed, however busy both are.
    const bool is_relaxed = load < kRelaxed;
    if (std::exchange(was_relaxed_, is_relaxed) && is_relaxed) length_ = (length_ + 1) / 2;
    busy_ = {};
    packets_ = 0;
    lull_ = {};
    reviewed_at_ = ended;
  }

 private:
  static constexpr int kPacketsPerReview = 512;
  static constexpr double kBusy = 0.8;
  static constexpr double kRelaxed = 0.5;

  // Traffic that never comes in such batches is sparse, and gains nothing from runs.
  static constexpr int kLeastBatch = 8;

  // What lies between two batches.
  struct Lull {
    Duration idle{};
    int packets = 0;

    // A sender that only waits for a fast link wakes sooner, or sends more meanwhile.
    bool is_pause() const { return idle >= std::max<Duration>(1ms, packets * 100us); }
  };

  int longest_;
  int length_ = 1;
  Duration busy_{};
  int packets_ = 0;
  Lull lull_;
  bool was_relaxed_ = false;
  Instant reviewed_at_;
};

}  // namespace weft
