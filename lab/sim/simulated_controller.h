#pragma once

#include <optional>

#include "core/node/controller.h"
#include "lab/sim/simulated_node.h"

namespace weft::sim {

// Drives a Controller, which is on the management network alone.
class SimulatedController final : public SimulatedNode {
 public:
  using SimulatedNode::SimulatedNode;

  // Null while it is dead.
  Controller* machine() { return controller_ ? &*controller_ : nullptr; }

  void remember_disk() override { old_store_ = store_; }

 private:
  Instant advance(Arrivals arrivals, Instant end) override;
  void create_machine(uint64_t seed) override;
  void destroy_machine(const Fault& /*fault*/) override { controller_.reset(); }
  void replace_disk(DiskFate fate) override;
  void receive_control(const ControlMessage& message) override;

  MemoryControlStore store_{ControlStore::kNewFabric};
  MemoryControlStore old_store_;
  std::optional<Controller> controller_;
};

}  // namespace weft::sim
