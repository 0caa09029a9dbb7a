#pragma once

#include <map>
#include <vector>

#include "core/base/ring.h"
#include "core/control/liveness.h"
#include "core/control/timing.h"
#include "core/wire/control_message.h"

namespace weft {

// Reads the counters and the light of the switches' ports, as a gNMI or SNMP collector would. They
// are for operators: nothing that Weft promises needs a switch to answer.
class SwitchPoller {
 public:
  SwitchPoller(const Settings& settings, NodeId self, uint64_t seed);

  // In rising order.
  void set_switches(const std::vector<NodeId>& switches);

  // Polls every switch, and repeats that for each until it has answered.
  void poll_all(Instant now);

  // If not, no switch is ever polled, awaited or held to be silent.
  bool is_enabled() const { return is_enabled_; }

  // False if the answer is stale or replayed.
  bool accept_answer(NodeId node, uint64_t serial);

  Instant deadline() const { return deadline_; }
  void expire(Instant now, Ring<ControlMessage>& outbox);

  const Liveness& liveness(NodeId node) const { return states_.at(node).liveness; }
  bool is_awaited(NodeId node) const { return states_.at(node).due != kNever; }

 private:
  struct State {
    Liveness liveness;
    uint64_t last_serial = 0;  // Answers up to this one are out of date.
    Duration retry{};
    Instant due = kNever;
  };

  const ControlTiming timing_;
  const NodeId self_;
  const bool is_enabled_;
  std::map<NodeId, State> states_;
  uint64_t serial_;
  Instant deadline_ = kNever;
};

}  // namespace weft
