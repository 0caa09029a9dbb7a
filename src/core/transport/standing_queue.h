#pragma once

#include <algorithm>
#include <utility>

#include "core/settings/timing.h"

namespace weft {

// Empties a queue that stands on all the paths to one host, as BBR's periodic drain does.
//
// Windows alone let a link stay overloaded for milliseconds in two ways. One that is offered 1% too
// much takes a hundred times the target delay to reach that target. And a standing queue keeps its
// link at exactly 100%, so acknowledgements and probes overload the next link, and the queue moves
// there with no change in the delay that the sender sees. So at intervals the sender pauses for a
// little longer than the queue. That costs little, as the queue keeps the link busy meanwhile.
class StandingQueue {
 public:
  void add_delay(Duration delay, const Timing& timing) {
    const auto samples = std::max(kFewestInMean, timing.pause_period / 8 / timing.packet);
    mean_ += (delay - mean_) / samples;
  }

  // The queue that the sender must now wait out. Usually none.
  //
  // The link rests only if its senders pause together. They share no clock, but they see the same
  // queue appear, so each counts its periods from then.
  Duration take_if_due(const Timing& timing, Instant now) {
    if (now >= due_at_ + timing.pause_period) mean_ = {};  // It is of an earlier step.
    const Duration queue = mean_ - kPacketsByChance * timing.packet;
    const bool is_sure = queue > timing.peak_noise();
    if (now < due_at_) {
      if (is_sure && !std::exchange(was_sure_, true)) due_at_ = now + timing.pause_period;
      return {};
    }
    due_at_ = now + timing.pause_period;
    was_sure_ = is_sure;
    return std::max(queue, Duration());
  }

 private:
  static constexpr int64_t kFewestInMean = 16;
  static constexpr int kPacketsByChance = 4;  // One on each link of the path.

  Duration mean_{};
  Instant due_at_ = Instant::min();
  bool was_sure_ = false;
};

}  // namespace weft
