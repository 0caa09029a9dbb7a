#pragma once

#include <set>
#include <vector>

#include "core/topology/topology.h"

namespace weft {

// The switches that a host can reach. Any other has whichever number was free, which need not tell
// its plane.
inline std::set<NodeId> switches_in_use(const Topology& topology) {
  std::set<NodeId> reached;
  std::vector<NodeId> pending = topology.hosts();
  while (!pending.empty()) {
    const NodeId node = pending.back();
    pending.pop_back();
    for (const NodeId next : topology.neighbours(node)) {
      if (next.is_switch() && reached.insert(next).second) pending.push_back(next);
    }
  }
  return reached;
}

}  // namespace weft
