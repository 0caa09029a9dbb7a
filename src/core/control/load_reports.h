#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/base/ring.h"
#include "core/steering/fabric_loads.h"
#include "core/wire/control_message.h"

// Shared telemetry, for the `greedy` policy alone: switches report their links' loads to the
// controller, which passes them on to every host. Reports are only hints, so none is repeated.

namespace weft {

namespace pb {
class Loads;
}

// What one port has sent in its incarnation, and what waits there now.
struct PortGauge {
  uint64_t bytes_sent = 0;
  int64_t bytes_queued = 0;
};

// The end in a switch.
class LoadReporter {
 public:
  LoadReporter(const Settings& settings, NodeId self, Instant now);

  Instant deadline() const { return deadline_; }

  // At the deadline. `ports` has an entry for each of the switch's.
  void report(std::span<const PortGauge> ports, Instant now);
  std::optional<ControlMessage> take_message();

 private:
  const Settings& settings_;
  NodeId self_;
  Instant last_at_;
  Instant deadline_;
  std::vector<uint64_t> bytes_sent_;  // By port, at the last report.
  bool was_idle_ = true;
  std::vector<ControlMessage> outbox_;  // One for each controller.
};

// The middle, in the controller.
class LoadRelay {
 public:
  LoadRelay(const Settings& settings, NodeId self, Instant now);

  void hear(NodeId from, const pb::Loads& loads, Instant now);
  Instant deadline() const { return deadline_; }
  void expire(Instant now, Ring<ControlMessage>& outbox);

 private:
  Shape shape_;
  NodeId self_;
  Duration period_;
  Instant not_before_;
  Instant deadline_ = kNever;
  std::vector<std::string> uplinks_;  // By leaf.
  std::string downlinks_;
};

// The end in a host. Nothing if the message is of another kind, or does not fit the shape.
std::optional<FabricLoads> read_loads(const ControlMessage& message, const Shape& shape);

}  // namespace weft
