#pragma once

#include "check/evidence.h"
#include "core/topology/topology.h"

namespace weft::check {

// Chooses routes between the hosts that answer, leaning on what is proven so far.
class RouteFinder {
 public:
  // All three must outlive it.
  RouteFinder(const Topology& topology, const std::set<NodeId>& hosts, const Evidence& evidence)
      : topology_(topology), hosts_(hosts), evidence_(evidence) {}

  // Up to `most` routes that take this step, those with the fewest other doubts first.
  std::vector<Route> routes_for(Step step, size_t most) const;

  // The leaf's host whose cable is least in doubt, or none. `turn` spreads the work among equals.
  NodeId host_on(NodeId leaf, size_t turn, bool sends, NodeId other_than = {}) const;

 private:
  // Both are for the direction away from the hosts, and give routes backwards if `is_reversed`.
  std::vector<Route> through_host_cable(Link up, bool is_reversed) const;
  std::vector<Route> through_uplink(Link up, bool is_reversed) const;

  // A few of the spine's other leaves that have a host which answers.
  std::vector<NodeId> far_leaves(Link up) const;

  const Topology& topology_;
  const std::set<NodeId>& hosts_;
  const Evidence& evidence_;
};

}  // namespace weft::check
