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
// The same processor pays for what the host sends.
class ReceiveRing {
 public:
  ReceiveRing(const SimulatedDriver& driver, int slot_bytes)
      : driver_(driver), slot_bytes_(slot_bytes) {}

  // Otherwise packets are handled as they arrive.
  bool is_used() const { return driver_.receive_cost > 0s || driver_.send_cost > 0s; }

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
        packets += share_of_full_cost(batch_.back().packet.length, slot_bytes_);
      }
      if (batch_.empty()) continue;
      packets += kPoll;
      receive(port, std::span<const weft::Arrival>(batch_));
      batch_.clear();
    }
    spend(scaled(driver_.receive_cost, packets), now);
    polls_owed_ = std::max(polls_owed_ - 1, 0);
  }

  // Probes and other control packets are never free, or a host could send itself more than any real
  // one can.
  void note_sent(Port port, const Packet& packet, Instant now) {
    Duration cost = scaled(driver_.send_cost, share_of_full_cost(packet.length, slot_bytes_));
    if (packet.kind != PacketKind::kData) {
      cost = std::max(cost, scaled(driver_.receive_cost, kCostOfAHeader));
    } else if (cost == 0s) {
      return;
    }
    spend(cost, now);
    ++sent_;
    next_turn_ = port + 1;
  }
  int next_turn() const { return next_turn_; }  // Ports take turns at the processor.
  Instant next_send() const { return sent_ < kSentInPoll ? Instant::min() : free_at_; }

  // After a long freeze it reads what has come before it heeds any timer, as LinkDriver does.
  void withhold(Instant now, Duration length) {
    free_at_ = std::max(free_at_, now) + length;
    if (length > kStall) polls_owed_ = kPollsAfterAStall;
  }
  bool is_catching_up() {
    if (waiting_ == 0) polls_owed_ = 0;
    return polls_owed_ > 0;
  }

  Duration take_time_spent() { return std::exchange(spent_, {}); }
  bool take_overflow() { return std::exchange(has_overflowed_, false); }
  void clear() {
    for (Ring<weft::Arrival>& ring : rings_) ring.clear();
    waiting_ = 0;
  }

 private:
  static constexpr size_t kLongestBatch = 32;
  static constexpr size_t kSentInPoll =
      kLongestBatch / 2;  // As LinkDriver reads twice what it sends.

  static constexpr Duration kStall = 4ms;
  static constexpr int kPollsAfterAStall = 64;

  // A poll's cost, in full packets. It makes batches grow with the load.
  static constexpr double kPoll = 2;

  void spend(Duration cost, Instant now) {
    if (free_at_ <= now) sent_ = 0;
    spent_ += cost;
    free_at_ = std::max(free_at_, now) + cost;
  }

  const SimulatedDriver& driver_;
  int slot_bytes_;
  size_t sent_ = 0;  // Since the processor was last free.
  std::array<Ring<weft::Arrival>, kMostPorts> rings_;
  size_t waiting_ = 0;
  std::vector<weft::Arrival> batch_;
  Instant free_at_;
  Duration spent_{};
  int next_turn_ = 0;
  int polls_owed_ = 0;
  bool has_overflowed_ = false;
};

}  // namespace weft::sim
