#pragma once

#include <algorithm>
#include <utility>

#include "core/settings/timing.h"
#include "core/transport/recent_best.h"
#include "core/wire/messages.h"
#include "core/wire/timestamp.h"

namespace weft {

// That of the reference which `ack` echoes.
std::optional<Timestamp> delay_of_last_reference(const Ack& ack);

// Whether this receipt of `ack` is for a reference that a pause has held for so long that it seems
// to have come early. As a base, it would make every later packet seem to have queued for seconds.
bool is_of_wrapped_reference(const Receipt& receipt, const Ack& ack, Instant now);

// Turns the one-way delays of packets to one host into the time that they spent in queues.
//
// A one-way delay also holds the offset between two clocks, which drifts, the length of the cables,
// and however long the receiver takes to look at a packet, which grows with its load. References
// have all of that and no queue, since they travel in the priority class. So the base is their
// recent mean. Their minimum would not do: a busy receiver would then look like a standing queue.
//
// An ordinary IP network may have no priority class. There the base is a moving minimum, which
// round trips keep from creeping up with a standing queue.
class DelayMeter {
 public:
  explicit DelayMeter(const Timing& timing) : timing_(&timing) {}

  // The receiver's clock may have changed. `expected` is the mean delay until some are measured.
  void reset(Duration expected) {
    references_ = 0;
    latest_ = least_ = mean_ = expected;
  }

  bool has_base() const { return references_ > 0; }

  // A few references make a base. Until then, more are wanted and none says anything of its path.
  bool is_settled() const { return references_ >= kSettled; }

  // Both take the extra length of the packet's path. This one returns by how much it was off.
  Duration add_reference(Timestamp one_way_delay, Duration extra_length);

  // In place of add_reference(), for one that may have queued and whose round trip is known.
  // Returns that round trip as it would have been without queues.
  Duration add_queued_reference(Timestamp one_way_delay, Duration round_trip, Instant now);

  // An open goes ahead of its stream's data, and so may be the only packet to find the queues
  // empty.
  void add_open(Duration round_trip) { opened_in_ = std::min(opened_in_, round_trip); }

  Duration queueing_delay(Timestamp one_way_delay, Duration extra_length) const {
    return one_way_delay.since(anchor_) - base_ - extra_length;
  }

  // The mean over the latest lap or so of the paths: what they have in common.
  // A sender with few packets in flight hears seldom, and its older samples say little.
  // Returns as much of the delay as is believed.
  Duration add_delay(Duration delay, int in_flight) {
    const int samples = std::clamp(in_flight, 2, kDelaysInMean);

    // One long delay is one very slow path's, and must not close the window on the others. Two in a
    // row are a queue that all paths share, which on a slow link grows faster than a mean follows.
    const Duration shared = std::min(delay, std::exchange(latest_, delay));
    const Duration longest = mean_ + kLongestSurprise * timing_->queue_unit;
    if (shared > longest) least_ = mean_ = shared;
    delay = std::min(delay, std::max(shared, longest));
    mean_ += (delay - mean_) / samples;
    least_ += (delay - least_) / (delay < least_ ? 2 : samples);
    return delay;
  }
  Duration latest_delay() const { return latest_; }
  Duration least_delay() const { return least_; }
  Duration mean_delay() const { return mean_; }

 private:
  static constexpr int kSettled = 8;
  static constexpr int kDelaysInMean = 16;
  static constexpr int kLongestSurprise = 2;  // In queue units.

  void move_anchor();

  const Timing* timing_;
  Timestamp anchor_;
  Duration base_{};  // From the anchor.
  Duration mean_{};
  Duration least_{};
  Duration latest_{};
  int references_ = 0;
  int late_in_a_row_ = 0;

  Duration opened_in_ = Duration::max();
  RecentBest<> shortest_round_trip_{Duration::max()};  // Only recent, since routes can change.
};

}  // namespace weft
