#pragma once

#include <map>
#include <set>
#include <vector>

#include "core/topology/shape.h"

namespace weft {

// How a fabric is cabled: a graph of hosts and switches. Only the controller holds one. Leaves may
// have different numbers of hosts, and need not have a cable to every spine.
class Topology {
 public:
  // Every leaf has its full number of hosts and a cable to every spine.
  static Topology fully_cabled(const Shape& shape);

  void add_cable(NodeId one, NodeId other);
  void remove_cable(NodeId one, NodeId other);

  // A node belongs to the fabric while it has a cable.
  bool contains(NodeId node) const { return neighbours_.contains(node); }
  bool has_cable(NodeId one, NodeId other) const { return neighbours(one).contains(other); }
  const std::set<NodeId>& neighbours(NodeId node) const;
  NodeId leaf_of(HostId host) const { return *neighbours_.at(NodeId::host(host)).begin(); }

  // Each in rising order.
  std::vector<NodeId> hosts() const;
  std::vector<NodeId> switches() const;

 private:
  std::map<NodeId, std::set<NodeId>> neighbours_;
};

}  // namespace weft
