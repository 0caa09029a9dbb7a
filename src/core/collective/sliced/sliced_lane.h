#pragma once

#include <memory>
#include <vector>

#include "core/collective/sliced/deputies.h"

namespace weft {

// What all lanes know of one host's part in a sliced all-reduce. Nothing changes it.
struct SlicedCall {
  Collective collective;
  const Roster& roster;
  HostId self = 0;
  uint64_t bytes = 0;
  int slot_bytes = 0;
  int lanes = 1;  // They take the slices in turn, and none is left without.
  int slices = 0;
  double slices_in_latency = 0;  // That a lane sends while a packet crosses the fabric.
  SlicingRules rules;
  Chooser chooser;
  Grid grid;
  std::vector<Partner> partners;
  int own = 0;  // Among the partners.

  Seat seat() const { return partners[own].seat; }
};

// Each lane is an all-reduce of its own slices, with its own logs, streams and scratch.
Result<CallPlan> plan_lanes(const std::shared_ptr<SlicedCall>& call);

}  // namespace weft
