#include "core/topology/topology.h"

namespace weft {

Topology Topology::fully_cabled(const Shape& shape) {
  Topology topology;
  for (int index = 0; index < shape.all_leaves(); ++index) {
    const NodeId leaf = NodeId::leaf(index);
    for (Port port = 0; port < shape.ports(leaf); ++port) {
      topology.add_cable(leaf, shape.neighbour(leaf, port));
    }
  }
  return topology;
}

void Topology::add_cable(NodeId one, NodeId other) {
  for (const Link link : {Link{one, other}, Link{other, one}}) {
    std::vector<NodeId>& all = neighbours_[link.from];
    const auto place = std::ranges::lower_bound(all, link.to);
    if (place == all.end() || *place != link.to) all.insert(place, link.to);
  }
}

void Topology::remove_cable(NodeId one, NodeId other) {
  for (const Link link : {Link{one, other}, Link{other, one}}) {
    std::erase(neighbours_[link.from], link.to);
    if (!neighbours_[link.from].empty()) continue;
    neighbours_.erase(link.from);
    labels_.erase(link.from);
  }
}

void Topology::remove_node(NodeId node) {
  while (contains(node)) remove_cable(node, *neighbours(node).begin());
}

const std::vector<NodeId>& Topology::neighbours(NodeId node) const {
  static const std::vector<NodeId> kNone;
  const auto found = neighbours_.find(node);
  return found == neighbours_.end() ? kNone : found->second;
}

std::vector<NodeId> Topology::nodes_that(bool (NodeId::*is_wanted)() const) const {
  std::vector<NodeId> nodes;
  for (const auto& [node, neighbours] : neighbours_) {
    if ((node.*is_wanted)()) nodes.push_back(node);
  }
  return nodes;
}

std::vector<NodeId> Topology::hosts_on(NodeId leaf) const {
  const std::vector<NodeId>& all = neighbours(leaf);
  return {std::ranges::lower_bound(all, NodeId::host(0)), all.end()};
}

std::vector<Link> Topology::cables() const {
  std::vector<Link> cables;
  for (const NodeId leaf : leaves()) {
    for (const NodeId other : neighbours(leaf)) cables.push_back({leaf, other});
  }
  return cables;
}

Label Topology::label_of(NodeId node) const {
  const auto found = labels_.find(node);
  return found == labels_.end() ? Label{node.numbered_name()} : found->second;
}

}  // namespace weft
