#pragma once

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "core/base/ring.h"
#include "lab/scenario/scenario.h"
#include "lab/sim/arrival_buffer.h"

namespace weft::sim {

// Packets that an adapter has stamped, and that wait for a processor which takes them in batches.
class ReceiveRing {
 public:
  ReceiveRing(const SimulatedDriver& driver, int slot_bytes, int ports = 1)
      : driver_(driver), capacity_(ports * driver.receive_ring), slot_bytes_(slot_bytes) {}

  // Otherwise packets are handled as they arrive.
  bool is_used() const { return driver_.receive_cost > 0s; }

  void push(Arrival&& arrival, Instant now) {
    if (waiting_.empty()) free_at_ = std::max(free_at_, now);
    if (std::ssize(waiting_) == capacity_) {
      has_overflowed_ = true;
    } else {
      waiting_.push({arrival.ingress, {arrival.time, std::move(arrival.packet)}});
    }
  }

  Instant next_poll() const { return waiting_.empty() ? kNever : free_at_; }

  // Calls `receive(port, batch)` once.
  template <typename Receive>
  void poll(Instant now, Receive receive) {
    const Port port = waiting_.front().port;
    while (!waiting_.empty() && waiting_.front().port == port && batch_.size() < kLongestBatch) {
      batch_.push_back(waiting_.pop().arrival);
    }
    double packets = kPoll;
    for (const weft::Arrival& arrival : batch_) {
      packets += kHeader + (1 - kHeader) * arrival.packet.length / slot_bytes_;
    }
    spend(packets, now);
    receive(port, std::span<const weft::Arrival>(batch_));
    batch_.clear();
  }

  // The same processor makes probes and other control packets. Were those free, a host could send
  // itself more than any real one can.
  void note_control_sent(Instant now) {
    spend(kHeader, now);
    ++sent_;
  }
  Instant next_send() const { return sent_ < kSentInPoll ? Instant::min() : free_at_; }

  bool take_overflow() { return std::exchange(has_overflowed_, false); }
  void clear() { waiting_.clear(); }

 private:
  static constexpr size_t kLongestBatch = 32;
  static constexpr size_t kSentInPoll =
      kLongestBatch / 2;  // As LinkDriver reads twice what it sends.

  // Costs, as parts of a full packet's. That of a poll makes batches grow with the load.
  static constexpr double kPoll = 2;
  static constexpr double kHeader = 0.25;

  struct Waiting {
    Port port = 0;
    weft::Arrival arrival;
  };

  void spend(double packets, Instant now) {
    if (free_at_ <= now) sent_ = 0;
    free_at_ = std::max(free_at_, now) + scaled(driver_.receive_cost, packets);
  }

  const SimulatedDriver& driver_;
  int capacity_;  // Each port adds a ring.
  int slot_bytes_;
  size_t sent_ = 0;  // Since the processor was last free.
  Ring<Waiting> waiting_;
  std::vector<weft::Arrival> batch_;
  Instant free_at_;
  bool has_overflowed_ = false;
};

}  // namespace weft::sim
