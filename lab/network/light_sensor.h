#pragma once

#include <optional>
#include <vector>

#include "lab/network/injected_fault.h"

namespace weft {

struct LightChange {
  Link link;
  bool lit = true;
};

// The one thing that a switch is told about faults: which directions of its cables have light.
class LightSensor {
 public:
  explicit LightSensor(NodeId self) : self_(self) {}

  void set_faults(const InjectedFaults& faults);

  // When take_change() may next have something to tell. It may lie in the past.
  Instant next_change() const { return next_change_; }

  // A direction whose light at `now` differs from what was last told.
  std::optional<LightChange> take_change(Instant now);

  // For a switch that has started again, and so takes every direction to be lit.
  void forget();

 private:
  NodeId self_;
  InjectedFaults faults_;
  std::vector<LightChange> told_;  // Every direction that a fault has ever named.
  Instant next_change_ = kNever;
};

}  // namespace weft
