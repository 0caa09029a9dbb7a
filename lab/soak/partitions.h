#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "lab/sim/fabric.h"
#include "lab/soak/plan.h"

namespace weft::soak {

// Knows when faults have kept hosts from hearing each other. Times are on the scenario's clock.
//
// A fault's effect outlasts it where a daemon that has restarted must first catch up. The recovery
// phase sees to it that this does not last for ever.
class Partitions final : public sim::Watcher {
 public:
  Partitions(const Plan& plan, sim::Fabric& fabric)
      : shape_(plan.shape()), fabric_(fabric), faults_(plan.scenario.faults) {}

  void fabric_up(Instant origin) override { origin_ = origin; }
  void node_started(NodeId node, Instant now) override;
  void look();

  // In either direction, at any moment between these times.
  bool were_ever_apart(HostId one, HostId other, Duration from, Duration until) const;

  // Who may be named for a timeout that runs out at `now`: the nodes at which these hosts have been
  // split. Empty unless they have been split for long enough to explain it.
  std::set<NodeId> culprits_of_silence(std::span<const HostId> hosts, Duration timeout,
                                       Duration now) const;

 private:
  const Shape& shape_;
  sim::Fabric& fabric_;
  Instant origin_ = kNever;

  std::vector<Fault> faults_;  // The plan's, and then their after-effects.
  std::map<HostId, size_t> catching_up_;
};

}  // namespace weft::soak
