#pragma once

#include <algorithm>
#include <array>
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
  ReceiveRing(const SimulatedDriver& driver, int slot_bytes)
      : driver_(driver), slot_bytes_(slot_bytes) {}

  // Otherwise packets are handled as they arrive.
  bool is_used() const { return driver_.receive_cost > 0s; }

  void push(Arrival&& arrival, Instant now) {
    if (waiting_ == 0) free_at_ = std::max(free_at_, now);
    Ring<weft::Arrival>& ring = rings_[arrival.ingress];
    if (std::ssize(ring) == driver_.receive_ring) {
      has_overflowed_ = true;
    } else {
      ring.push({arrival.time, std::move(arrival.packet)});
      ++waiting_;
    }
  }

  Instant next_poll() const { return waiting_ == 0 ? kNever : free_at_; }

  // Calls `receive(port, batch)` once for each port that has packets, as LinkDriver does.
  template <typename Receive>
  void poll(Instant now, Receive receive) {
    double packets = 0;
    for (Port port = 0; port < kMostPorts; ++port) {
      for (; !rings_[port].empty() && batch_.size() < kLongestBatch; --waiting_) {
        batch_.push_back(rings_[port].pop());
        packets += kHeader + (1 - kHeader) * batch_.back().packet.length / slot_bytes_;
      }
      if (batch_.empty()) continue;
      packets += kPoll;
      receive(port, std::span<const weft::Arrival>(batch_));
      batch_.clear();
    }
    spend(packets, now);
  }

  // The same processor makes probes and other control packets. Were those free, a host could send
  // itself more than any real one can.
  void note_control_sent(Port port, Instant now) {
    spend(kHeader, now);
    ++sent_;
    next_turn_ = port + 1;
  }
  int next_turn() const { return next_turn_; }  // Ports take turns at the processor.
  Instant next_send() const { return sent_ < kSentInPoll ? Instant::min() : free_at_; }

  bool take_overflow() { return std::exchange(has_overflowed_, false); }
  void clear() {
    for (Ring<weft::Arrival>& ring : rings_) ring.clear();
    waiting_ = 0;
  }

 private:
  static constexpr size_t kLongestBatch = 32;
  static constexpr size_t kSentInPoll =
      kLongestBatch / 2;  // As LinkDriver reads twice what it sends.

  // Costs, as parts of a full packet's. That of a poll makes batches grow with the load.
  static constexpr double kPoll = 2;
  static constexpr double kHeader = 0.25;

  void spend(double packets, Instant now) {
    if (free_at_ <= now) sent_ = 0;
    free_at_ = std::max(free_at_, now) + scaled(driver_.receive_cost, packets);
  }

  const SimulatedDriver& driver_;
  int slot_bytes_;
  size_t sent_ = 0;  // Since the processor was last free.
  std::array<Ring<weft::Arrival>, kMostPorts> rings_;
  size_t waiting_ = 0;
  std::vector<weft::Arrival> batch_;
  Instant free_at_;
  int next_turn_ = 0;
  bool has_overflowed_ = false;
};

}  // namespace weft::sim
