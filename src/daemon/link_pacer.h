#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <optional>

#include "config/cluster.h"

namespace weft {

// On links this fast the processor sets the pace, so packets are sent in groups to spare it.
inline bool has_fast_links(const ClusterPlan& plan) {
  constexpr double kLeastBitsPerSecond = 8.5e9;
  return !plan.network.shaped || 8 * plan.settings.link_rate.bytes_in(1s) >= kLeastBitsPerSecond;
}

// Holds one lane to its port's rate. A process cannot wake in time for every packet, so it keeps a
// short queue in the kernel or the adapter, and works out from the rate how long that queue is.
class LinkPacer {
 public:
  // The queue carries the link over to the lane's next turn, which can be `lateness` away.
  LinkPacer(const ClusterPlan& plan, Duration lateness, int packets = kUsualPackets)
      // A round trip is reckoned as eight hops, and has a queue like this at each end.
      : longest_queue_(std::max(
            {lateness, 4 * plan.settings.hop_delay, packets * plan.settings.packet_time()})) {
    if (plan.network.shaped) rate_ = plan.settings.link_rate;
  }

  // Such a lane is seldom late. What it has queued still takes a link that has just failed, which
  // data must leave within 5 ms, so on a slow link it queues fewer packets.
  static LinkPacer for_a_lane_that_polls(const ClusterPlan& plan, Duration lateness) {
    const int64_t packets = kLongestPolledQueue / plan.settings.packet_time();
    return {plan, lateness, static_cast<int>(std::clamp<int64_t>(packets, 1, kUsualPackets))};
  }

  // The result may be used on another thread.
  LinkPacer for_another_lane() const { return {rate_, longest_queue_, link_drained_at_}; }

  std::optional<Rate> rate() const { return rate_; }  // Empty if the link is unshaped.
  Duration longest_queue() const { return longest_queue_; }

  // A start may be in the past, so that a sender that paces itself makes up for a late wake. A lane
  // waits only for its own packets, so that the others cannot keep it from the link.
  Instant next_start(Instant ready_at, Instant now) const {
    if (is_blocked_) return kNever;
    return std::max({ready_at, last_start_, std::max(drained_at_, now) - longest_queue_});
  }

  // When a packet that is sent now will have waited out the queue.
  Instant next_departure(Instant now) const { return std::max(link_drained_at_->load(), now); }

  // Returns when those bytes begin to leave. `start` is what next_start() said.
  Instant take_link(int link_bytes, Instant start, Instant now) {
    last_start_ = start;
    if (!rate_) return now;
    const Duration time = rate_->time_for(link_bytes);
    Instant before = link_drained_at_->load();
    do {
      drained_at_ = std::max(before, now) + time;
    } while (!link_drained_at_->compare_exchange_weak(before, drained_at_));
    return drained_at_ - time;
  }

  // For packets that overtake the queue. This lane does not then wait for what others have put
  // there, which would space a train of probes out as a slow link does.
  Instant take_link_first(int link_bytes, Instant start, Instant now) {
    const Instant own = std::max(drained_at_, now);
    const Instant in_turn = take_link(link_bytes, start, now);
    if (rate_) drained_at_ -= in_turn - own;
    return now;
  }

  // The queue is full, so the link is slower than its rate.
  bool is_blocked() const { return is_blocked_; }
  void unblock() { is_blocked_ = false; }

  // Returns when to try again: ever more seldom, since the thread serves other ports too.
  Instant block(Instant now, Duration first_retry) {
    if (!std::exchange(is_blocked_, true)) blocked_since_ = now;
    blocked_at_ = now;
    return now +
           std::clamp((now - blocked_since_) / kRetriesPerDoubling, first_retry, kLongestRetry);
  }

  // Since when packets that wait for the queue have not been offered to it.
  Instant held_since(Instant turn_began) const { return is_blocked_ ? blocked_at_ : turn_began; }

 private:
  using SharedTime = std::shared_ptr<std::atomic<Instant>>;

  static constexpr int kUsualPackets = 4;
  static constexpr Duration kLongestPolledQueue = 500us;
  static constexpr Duration kLongestRetry = 10ms;
  static constexpr int kRetriesPerDoubling = 64;

  LinkPacer(std::optional<Rate> rate, Duration longest_queue, SharedTime link_drained_at)
      : rate_(rate), longest_queue_(longest_queue), link_drained_at_(std::move(link_drained_at)) {}

  std::optional<Rate> rate_;
  Duration longest_queue_;

  // When the link will have sent all that any lane has given it, and all that this one has.
  SharedTime link_drained_at_ = std::make_shared<std::atomic<Instant>>();
  Instant drained_at_{};

  Instant last_start_{};
  bool is_blocked_ = false;
  Instant blocked_at_{};  // When it was last found so.
  Instant blocked_since_{};
};

}  // namespace weft
