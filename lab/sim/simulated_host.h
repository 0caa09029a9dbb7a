#pragma once

#include <memory>

#include "core/node/host.h"
#include "lab/scenario/resend_meter.h"
#include "lab/sim/applications.h"
#include "lab/sim/jitter_queue.h"
#include "lab/sim/late_lanes.h"
#include "lab/sim/memory_disk.h"
#include "lab/sim/receive_ring.h"
#include "lab/sim/simulated_node.h"
#include "lab/sim/voters.h"

namespace weft::sim {

// Drives a Host, and holds what outlives it: the applications and the disk.
class SimulatedHost final : public SimulatedNode {
 public:
  SimulatedHost(const Context& context, NodeId self, NodeGroup& group);

  // Null while it is dead.
  Host* machine() { return host_.get(); }

  RecordTable& records() { return records_; }
  MemoryDisk& disk() { return disk_; }
  Duration wall_clock_error() const { return wall_clock_error_; }  // Since it last started.
  uint64_t disks_replaced() const { return disks_replaced_; }

  // Only from one of this host's own actions.
  void begin(std::shared_ptr<const Task> task);
  Applications& applications() { return applications_; }
  Voters& voters() { return voters_; }
  void hand_in();  // What either has for the daemon, now or when that is back.

  // For a host whose work does not come from applications(). They hear before its machine goes.
  void leave_completions_to_others(Action on_death) { tell_others_of_death_ = std::move(on_death); }

  void remember_disk() override { old_disk_ = disk_.snapshot(); }
  const std::array<uint64_t, kPacketKinds>& packets_sent() const { return packets_sent_; }
  void add_counters(Record& record) const override;

  void packet_admitted(const Packet& packet) override;
  void stream_acknowledged(const OperationId& operation, int stream, uint64_t offset) override;
  void stream_started(const OperationId& operation, int stream, uint64_t offset) override;

  // Resending can follow only a restart, so a run without one need not pay for the meter.
  void measure_resends() {
    if (!resends_) resends_.emplace();
  }

 private:
  Instant advance(Arrivals arrivals, Instant end) override;
  void create_machine(uint64_t seed) override;
  void destroy_machine(const Fault& fault) override;
  void replace_disk(DiskFate fate) override;
  void receive_control(const ControlMessage& message) override;
  void receive(Arrival& arrival) override;
  void will_stop_running() override;
  void runs_again() override;
  void withhold_processor(Duration length) override { ring_.withhold(now_, length); }

  void prefetch_for(Arrivals arrivals);
  void handle(Arrival& arrival);
  Instant next_send(Port port) const;
  Instant next_light_change() const;
  void offer(Port port);
  Instant next_work() const;
  void loop_back(const Packet& packet);
  void work();
  void poll_ring();
  void tell_driver_state();
  void wait_for_daemon();
  ProcessorTimes& processor() { return *host_->lane_meter().processor; }

  JitterQueue unhandled_;
  ReceiveRing ring_{context_.delays.driver, context_.settings.slot_bytes()};
  MemoryDisk disk_;
  MemoryDisk::Snapshot old_disk_;
  uint64_t disks_replaced_ = 0;
  Duration wall_clock_error_{};
  std::vector<uint64_t> record_words_;  // They survive all but a power cut.
  RecordTable records_;
  LateLanes late_lanes_{context_.delays.lane_lag,
                        mix(mix(context_.seed, kLaneStream), self_.bits()), now_};
  std::unique_ptr<Host> host_;
  PlaneSet may_have_packet_;  // By port.
  Instant deadline_ = kNever;
  Applications applications_;
  Voters voters_{self_.index(), clock_, group_.endings};
  Action tell_others_of_death_;
  Instant away_since_{};
  bool was_stopped_ = false;  // This daemon has been away since then.
  std::optional<ResendMeter> resends_;
  TransportCounters earlier_counters_;
  std::array<uint64_t, kPacketKinds> packets_sent_{};
  uint64_t replans_ = 0;
};

}  // namespace weft::sim
