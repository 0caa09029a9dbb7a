#include "core/topology/topology.h"

namespace weft {

Topology Topology::fully_cabled(const Shape& shape) {
  Topology topology;
  for (int index = 0; index < shape.leaves; ++index) {
    const NodeId leaf = NodeId::leaf(index);
    for (Port port = 0; port < shape.ports(leaf); ++port) {
      topology.add_cable(leaf, shape.neighbour(leaf, port));
    }
  }
  return topology;
}

void Topology::add_cable(NodeId one, NodeId other) {
  neighbours_[one].insert(other);
  neighbours_[other].insert(one);
}

void Topology::remove_cable(NodeId one, NodeId other) {
  for (const Link link : {Link{one, other}, Link{other, one}}) {
    neighbours_[link.from].erase(link.to);
    if (neighbours_[link.from].empty()) neighbours_.erase(link.from);
  }
}

const std::set<NodeId>& Topology::neighbours(NodeId node) const {
  static const std::set<NodeId> kNone;
  const auto found = neighbours_.find(node);
  return found == neighbours_.end() ? kNone : found->second;
}

std::vector<NodeId> Topology::hosts() const {
  std::vector<NodeId> hosts;
  for (const auto& [node, neighbours] : neighbours_) {
    if (node.is_host()) hosts.push_back(node);
  }
  return hosts;
}

std::vector<NodeId> Topology::switches() const {
  std::vector<NodeId> switches;
  for (const auto& [node, neighbours] : neighbours_) {
    if (node.is_switch()) switches.push_back(node);
  }
  return switches;
}

}  // namespace weft
