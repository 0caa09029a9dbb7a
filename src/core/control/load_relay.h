#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/base/ring.h"
#include "core/steering/fabric_loads.h"
#include "core/wire/control_message.h"

// Shared telemetry, for the `greedy` policy alone: the controller polls the switches' counters
// often, and passes the links' loads on to every host. They are only hints, so none is repeated.

namespace weft {

class TelemetryStore;

// The end in the controller.
class LoadRelay {
 public:
  LoadRelay(const Settings& settings, NodeId self, Instant now);

  // When the switches are next to be polled: kNever under any other policy.
  Instant next_poll() const { return next_poll_; }
  void note_poll(Instant now) { next_poll_ = now + period_; }
  void note_counters(Instant now);

  Instant deadline() const { return deadline_; }
  void expire(const TelemetryStore& telemetry, Instant now, Ring<ControlMessage>& outbox);

 private:
  char percent_on(Link link, const TelemetryStore& telemetry) const;

  Shape shape_;
  NodeId self_;
  Duration period_;
  double full_queue_bytes_;
  Instant next_poll_;
  Instant not_before_;
  Instant deadline_ = kNever;
  bool was_idle_ = true;
};

// The end in a host. Nothing if the message is of another kind, or does not fit the shape.
std::optional<FabricLoads> read_loads(const ControlMessage& message, const Shape& shape);

}  // namespace weft
