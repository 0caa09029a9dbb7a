#pragma once

#include <algorithm>
#include <vector>

#include "daemon/nic.h"
#include "lab/testbed/nodes/ports.h"
#include "lab/testbed/nodes/replay_limit.h"

namespace weft {

// The testbed's NIC: a host's one cable, with its shaping, faults, meters and capture.
class ShapedNic final : public Nic {
 public:
  ShapedNic(EventLoop& loop, Ports& ports, const ClusterPlan& plan)
      : loop_(loop), ports_(ports), longest_catch_up_(lateness_on_fast_links(plan)) {}

  void receive(const Receiver& receiver) override {
    ports_.expect(kCable);
    for (int reads = 0; reads < ports_.reads_per_wake() && ports_.receive(arrivals_); ++reads) {
      for (const Arrival& arrival : arrivals_) receiver(arrival.packet, arrival.time);
      arrivals_.clear();
    }
  }

  Instant next_start(Instant ready_at) const override {
    if (longest_catch_up_) {
      // After a long pause the leaf no longer waits for this host's past.
      const bool is_awaited = loop_.now() - sent_data_at_ <= ReplayLimit::kMemory;
      ready_at =
          std::max(ready_at, loop_.now() - (is_awaited ? *longest_catch_up_ : kLeastCatchUp));
    }
    return ports_.next_start(kCable, ready_at);
  }

  void send(const Packet& packet, Instant start) override {
    if (!packet.is_urgent()) sent_data_at_ = loop_.now();
    ports_.send(kCable, packet, start);
  }

  Instant flush() override { return ports_.flush(); }

 private:
  static constexpr Port kCable = 0;
  static constexpr Duration kLeastCatchUp = 100us;  // Lets an answer leave in the same wake.

  EventLoop& loop_;
  Ports& ports_;
  std::optional<Duration> longest_catch_up_;
  Instant sent_data_at_;
  std::vector<Arrival> arrivals_;
};

}  // namespace weft
