#pragma once

#include <optional>

#include "lab/network/switch.h"
#include "lab/sim/simulated_node.h"
#include "lab/sim/switch_processor.h"

namespace weft::sim {

// Drives a Switch. Its ports run lazily: one is brought up to the present only when a packet is
// about to join its queue, and at the end of each window. So no event is ever scheduled for a
// packet's leaving.
class SimulatedSwitch final : public SimulatedNode {
 public:
  SimulatedSwitch(const Context& context, NodeId self, NodeGroup& group);

  // Null while it is dead.
  Switch* machine() { return switch_ ? &*switch_ : nullptr; }

 private:
  Instant advance(Arrivals arrivals, Instant end) override;
  void create_machine(uint64_t seed) override;
  void destroy_machine(const Fault& fault) override;
  void receive_control(const ControlMessage& message) override;
  void receive(Arrival& arrival) override;
  void will_stop_running() override { drain_all(now_); }
  void runs_again() override;
  void withhold_processor(Duration length) override { processor_.withhold(now_, length); }

  void forward(Packet&& packet);
  void prefetch_ports(Arrivals arrivals) const;
  void admit_background(Instant until);
  void run_timers(Instant until);
  void find_next_timer();
  void note_woken_ports();
  void drain(Port port, Instant until);
  Instant drain_all(Instant until);

  Instant next_timer_ = kNever;
  std::vector<Instant> next_start_;  // By port: kNever for one with nothing to send.
  std::optional<Switch> switch_;
  SwitchProcessor processor_;
};

}  // namespace weft::sim
