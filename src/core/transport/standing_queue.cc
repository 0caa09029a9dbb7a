#include "core/transport/standing_queue.h"

#include <algorithm>
#include <utility>

namespace weft {
namespace {

constexpr int64_t kFewestInMean = 16;
constexpr int kDelaysInRecent = 8;
constexpr int kPacketsByChance = 4;  // One on each link of the path.

// A hold leaves this part of the packets that were not in the queue, so that the link rests.
constexpr double kPartLeftByHold = 0.9;
constexpr int kFewestLeftByHold = 4;

// A stream with less of its link takes turns with many others. What it has in flight at one instant
// may be far below its mean, so it only pauses.
constexpr double kLeastRateForHold = 0.1;

// But it leaves this part of the sender's rate, since others may take the room and keep the queue.
constexpr double kLeastRateInHold = 0.78;

// For a short queue it gives up only as much as would empty it in this time, if all did the same.
constexpr Duration kTimeToEmpty = 150us;
constexpr double kMostRateInHold = 0.94;

// A shorter queue has moved on before the next link has been overloaded for long, even at an excess
// of a fifth of a percent. It is left to the pauses, which cost less.
constexpr Duration kLeastQueueForHold = 4us;

// In round trips. After a longer silence the queue may be another round's, and the packets in
// flight say nothing yet of the rate.
constexpr int kLongestSilence = 2;

// In periods. The first leaves half of the longest overload for the hold to take effect. A queue
// that outlasts the second is somebody else's.
constexpr double kBeforeHold = 1.125;
constexpr double kLongestHold = 1.25;

// A queue that has stood for three quarters of the longest overload is emptied at any price.
constexpr double kBeforeDeepHold = 1.9;
constexpr double kPartLeftByDeepHold = 0.8;

// But where windows keep queues this short, the usual hold would have emptied one by then. Others
// are taking the room, and a deeper hold would only leave this sender behind.
constexpr Duration kLongestQueueOfGentleHold = 40us;

}  // namespace

void StandingQueue::add_delay(Duration delay, const Timing& timing, Instant now, int packets) {
  const auto samples = std::max(kFewestInMean, timing.pause_period / 8 / timing.packet);
  mean_ += (delay - mean_) * packets / (samples + packets - 1);
  recent_ += (delay - recent_) * packets / (kDelaysInRecent + packets - 1);
  if (std::exchange(heard_at_, now) < now - kLongestSilence * (timing.feedback + recent_)) {
    empty_at_ = now;
    most_in_flight_ = kNoHold;
  }
  if (most_in_flight_ != kNoHold) {
    const double stretch = ratio(timing.round_trip + recent_, timing.round_trip);
    const double least_rate =
        std::clamp(1 - ratio(mean_, kTimeToEmpty), kLeastRateInHold, kMostRateInHold);
    const double for_least_rate = least_rate * left_by_hold_ / kPartLeftByHold * stretch;
    const bool is_deep = timing.queue_unit > kLongestQueueOfGentleHold &&
                         now > empty_at_ + scaled(timing.pause_period, kBeforeDeepHold);
    most_in_flight_ = is_deep ? static_cast<int>(kPartLeftByDeepHold * left_by_hold_)
                              : std::max(left_by_hold_, static_cast<int>(for_least_rate));
  }
  if (recent_ > kPacketsByChance * timing.packet + timing.noise) return;
  empty_at_ = now;
  if (std::exchange(most_in_flight_, kNoHold) != kNoHold) due_at_ = now + timing.pause_period;
}

int StandingQueue::left_by_hold(const Timing& timing, int in_flight) const {
  if (mean_ < kLeastQueueForHold) return 0;
  const double on_wire = in_flight * ratio(timing.round_trip, timing.round_trip + recent_);
  if (on_wire < kLeastRateForHold * ratio(timing.round_trip, timing.packet)) return 0;
  return static_cast<int>(kPartLeftByHold * on_wire);
}

void StandingQueue::hold_if_due(const Timing& timing, int in_flight, Instant now) {
  const Instant begins_at = empty_at_ + scaled(timing.pause_period, kBeforeHold);
  if (heard_at_ < now - timing.pause_period ||
      now > begins_at + scaled(timing.pause_period, kLongestHold)) {
    empty_at_ = now;
    most_in_flight_ = kNoHold;
  } else if (now >= begins_at && most_in_flight_ == kNoHold && timing.longest_pause > 0s) {
    const int left = left_by_hold(timing, in_flight);
    if (left >= kFewestLeftByHold) most_in_flight_ = left_by_hold_ = left;
  }
}

Duration StandingQueue::take_if_due(const Timing& timing, int in_flight, Instant now) {
  hold_if_due(timing, in_flight, now);
  if (now >= due_at_ + timing.pause_period) mean_ = {};  // It is of an earlier step.
  const Duration queue = mean_ - kPacketsByChance * timing.packet;
  const bool is_sure = queue > timing.peak_noise();
  if (now < due_at_) {
    if (is_sure && !std::exchange(was_sure_, true)) due_at_ = now + timing.pause_period;
    return {};
  }
  due_at_ = now + timing.pause_period;
  was_sure_ = is_sure;
  const bool will_hold = is_sure && left_by_hold(timing, in_flight) >= kFewestLeftByHold;
  if (will_hold || most_in_flight_ != kNoHold) return {};
  return std::max(queue, Duration());
}

}  // namespace weft
