#pragma once

#include <algorithm>
#include <vector>

#include "daemon/arrival_batch.h"
#include "daemon/nic.h"
#include "lab/testbed/nodes/bulk_tick.h"
#include "lab/testbed/nodes/ports.h"
#include "lab/testbed/nodes/watermark.h"

namespace weft {

// The testbed's NIC: one of a host's cables, with its shaping, faults, meters and capture.
class ShapedNic final : public Nic {
 public:
  ShapedNic(EventLoop& loop, Ports& ports, Port port, const ClusterPlan& plan)
      : loop_(loop),
        ports_(ports),
        port_(port),
        max_lag_(plan.network.max_lag),
        tick_(BulkTick(plan).longest()),
        idle_lag_(2 * plan.settings.packet_time()) {}

  void receive(const Receiver& receiver) override {
    for (int reads = 0; reads < ports_.reads_per_wake() && ports_.receive(port_, arrivals_);
         ++reads) {
      for (Arrival& arrival : arrivals_) batch_.add(std::move(arrival));
      arrivals_.clear();
      batch_.hand_to(receiver);
    }
  }

  Instant next_start(Instant ready_at) const override {
    if (max_lag_ > 0s) {
      const bool leaf_waits = loop_.now() < sent_data_at_ + Watermark::kMemory;
      ready_at = std::max(ready_at, loop_.now() - (leaf_waits ? max_lag_ : idle_lag_));
    }
    return ports_.next_start(port_, ready_at);
  }

  void send(const Burst& burst, Instant start) override {
    burst.for_each_packet([&](const Packet& packet) {
      if (!packet.is_urgent()) sent_data_at_ = loop_.now();
      ports_.send(port_, packet, start);
      start = ports_.next_start(port_, start);
    });
  }

  Instant flush() override { return ports_.flush(); }

  Duration slack() const override { return tick_ + max_lag_; }

  // The ports share their counts, so the first answers for all.
  Discards discards() const override { return port_ == 0 ? ports_.discards() : Discards(); }
  int receive_capacity() const override { return ports_.receive_capacity(port_); }

 private:
  EventLoop& loop_;
  Ports& ports_;
  Port port_;
  Duration max_lag_;
  Duration tick_;
  Duration idle_lag_;  // Too short for a burst, but lets an answer leave in the same wake.
  Instant sent_data_at_;
  std::vector<PortArrival> arrivals_;
  ArrivalBatch batch_;
};

}  // namespace weft
