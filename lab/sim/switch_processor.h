#pragma once

#include <algorithm>
#include <vector>

#include "core/base/ring.h"
#include "lab/scenario/scenario.h"
#include "lab/sim/arrival_buffer.h"

namespace weft::sim {

// The one core of a switch that is software. Packets wait for it in the order of their arrival,
// whatever their class, and priority counts only in the queues that come after it.
class SwitchProcessor {
 public:
  SwitchProcessor(const SimulatedDelays& delays, int slot_bytes, int ports)
      : cost_(delays.switch_cost),
        most_waiting_(delays.driver.receive_ring),
        slot_bytes_(slot_bytes),
        waiting_by_port_(is_used() ? ports : 0) {}

  // Otherwise packets are forwarded as they arrive.
  bool is_used() const { return cost_ > 0s; }

  void push(Arrival&& arrival, Instant now) {
    if (waiting_.empty()) free_at_ = std::max(free_at_, now);
    if (waiting_by_port_[arrival.ingress] == most_waiting_) return;
    ++waiting_by_port_[arrival.ingress];
    waiting_.push({arrival.ingress, std::move(arrival.packet)});
  }

  Instant next_turn() const { return waiting_.empty() ? kNever : free_at_; }

  Packet pop(Instant now) {
    Waiting first = waiting_.pop();
    --waiting_by_port_[first.ingress];
    free_at_ = now + scaled(cost_, share_of_full_cost(first.packet.length, slot_bytes_));
    return std::move(first.packet);
  }

  void withhold(Instant now, Duration length) { free_at_ = std::max(free_at_, now) + length; }

  void clear() {
    waiting_.clear();
    std::ranges::fill(waiting_by_port_, 0);
  }

 private:
  struct Waiting {
    Port ingress = 0;
    Packet packet;
  };

  Duration cost_;
  int most_waiting_;
  int slot_bytes_;
  std::vector<int> waiting_by_port_;
  Ring<Waiting> waiting_;
  Instant free_at_;
};

}  // namespace weft::sim
