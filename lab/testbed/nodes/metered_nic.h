#pragma once

#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "daemon/native/native_nic.h"
#include "lab/testbed/nodes/ports.h"

namespace weft {

// The testbed's NIC where switches are not processes: the product's own, with the meters that are
// taken where packets leave a host. Each lane has its own, on its own thread, so whoever uses the
// meters in `ports` must hold `meters`.
class MeteredNic final : public Nic {
 public:
  MeteredNic(std::unique_ptr<NativeNic> nic, LaneOpener open_lane, Ports& ports, std::mutex& meters,
             Duration tick)
      : nic_(std::move(nic)),
        open_lane_(std::move(open_lane)),
        ports_(ports),
        meters_(meters),
        tick_(tick) {}

  LaneOpener lane_opener(const Cluster&) const override { return open_lane_; }
  void receive(const Receiver& receiver) override { nic_->receive(receiver); }
  Instant next_start(Instant ready_at) const override { return nic_->next_start(ready_at); }
  bool is_borrowing() const override { return nic_->is_borrowing(); }
  bool is_backed_up() const override { return nic_->is_backed_up(); }
  bool is_dark() const override { return nic_->is_dark(); }
  int packets_per_message() const override { return nic_->packets_per_message(); }
  int fixed_run_length() const override { return nic_->fixed_run_length(); }
  int receive_capacity() const override { return nic_->receive_capacity(); }

  void send(const Burst& burst, Instant start) override {
    const Instant departure = nic_->next_departure();
    burst.for_each_run([&](const Burst::Run& run, int /*packets*/) {
      departures_.emplace_back(burst.first(), departure).first.segments = run.segments;
    });
    nic_->send(burst, start);
  }

  Instant flush() override {
    const Instant next_flush = nic_->flush();
    const std::lock_guard lock(meters_);
    for (const auto& [packet, time] : departures_) ports_.links().note_departure(packet, time);
    departures_.clear();
    ports_.set_native_discards(nic_->lane(), nic_->port(), nic_->discards());
    return next_flush;
  }

  Duration slack() const override { return tick_; }
  Discards discards() const override { return nic_->discards(); }

 private:
  std::unique_ptr<NativeNic> nic_;
  LaneOpener open_lane_;
  Ports& ports_;
  std::mutex& meters_;
  Duration tick_;
  std::vector<std::pair<Packet, Instant>> departures_;  // One for each run.
};

}  // namespace weft
