#pragma once

#include <optional>
#include <set>
#include <span>

#include "core/base/ring.h"
#include "core/topology/shape.h"
#include "core/wire/control_message.h"
#include "lab/network/egress_queue.h"

namespace weft {

// Stands in for a switch's gNMI or SNMP agent: it gives the ports' counters and light to a
// controller that asks. It says nothing unasked, and nothing that it is told changes the switch.
class PortTelemetry {
 public:
  PortTelemetry(const Shape& shape, NodeId self, Instant now)
      : shape_(shape), self_(self), started_(now) {}

  void set_light(Link link, bool lit);

  // `queues` are by port.
  void answer(const ControlMessage& request, std::span<const EgressQueue> queues, Instant now);
  std::optional<ControlMessage> take_answer() { return answers_.try_pop(); }

 private:
  Shape shape_;
  NodeId self_;
  Instant started_;
  std::set<Link> dark_links_;
  Ring<ControlMessage> answers_;
};

}  // namespace weft
