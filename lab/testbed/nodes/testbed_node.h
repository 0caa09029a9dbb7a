#pragma once

#include <memory>
#include <optional>

#include "config/management_socket.h"
#include "core/base/ring.h"
#include "lab/testbed/nodes/fault_injector.h"
#include "lab/testbed/nodes/stats_recorder.h"
#include "lab/testbed/nodes/wake_limiter.h"

namespace weft {

// Has the kernel wake the calling process on time, as far as it can without privilege.
void ask_for_prompt_wakes(const Cluster& cluster, NodeId self);

// What the testbed gives the process of a host or a switch: an event loop, cables and a management
// network that suffer the launcher's faults, and a place for its measurements.
class TestbedNode {
 public:
  static Result<std::unique_ptr<TestbedNode>> open(const Cluster& cluster, NodeId self);

  EventLoop& loop() { return loop_; }
  Ports& ports() { return *ports_; }
  Observer& recorder() { return *recorder_; }

  // Call at every wake. Returns whether a new run has begun.
  bool update_faults();

  // The launcher changes the fault table whenever it wants fresh figures.
  uint64_t fault_version() const { return injector_->version(); }

  std::optional<ControlMessage> take_control();
  void send_control(const ControlMessage& message) { delay(outbox_, message); }

  // `members` is how many hosts the node can reach; 0 until it is ready.
  void publish(int members, const TransportCounters& counters);
  void note_disk_judged() { recorder_->note_disk_judged(); }
  void note_hosts(uint64_t in_force, int unapplied) { recorder_->note_hosts(in_force, unapplied); }

  // Waits for packets, messages, clients or `deadline`. Returns false when it is time to stop.
  bool wait(Instant deadline);

  // The three parts of wait(), for a node whose threads must not all sleep with it.
  void flush_control();
  bool wait_for_events(Instant deadline);
  const CoreWaitMeter& core_waits() { return tables_->core_waits(); }
  WakeLimiter& wake_limiter() { return wake_limiter_; }

 private:
  // Only a `stale` fault makes a message due later than at once.
  struct Delayed {
    Instant due;
    ControlMessage message;
  };
  using Mailbox = Ring<Delayed>;

  TestbedNode(const Cluster& cluster, NodeId self, std::unique_ptr<SharedTables> tables);

  void delay(Mailbox& box, const ControlMessage& message) const;
  static Instant due_at(const Mailbox& box) { return box.empty() ? kNever : box.front().due; }

  const Settings& settings_;
  NodeId self_;
  std::unique_ptr<SharedTables> tables_;
  EventLoop loop_;
  SignalWatch signals_;
  WakeLimiter wake_limiter_;
  std::unique_ptr<Ports> ports_;
  std::optional<FaultInjector> injector_;
  std::optional<StatsRecorder> recorder_;
  std::unique_ptr<ManagementSocket> management_;
  struct {
    Instant rested_until;
    Instant deadline;
    Instant ended;
  } last_wait_;
  Mailbox inbox_;
  Mailbox outbox_;
};

}  // namespace weft
