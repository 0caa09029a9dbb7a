#include "core/topology/shape.h"

namespace weft {

std::vector<NodeId> Shape::switches_of(NodeId node) const {
  if (!node.is_plane()) return {node};
  std::vector<NodeId> all;
  for (int rack = 0; rack < leaves; ++rack) {
    all.push_back(NodeId::leaf(leaf_at(node.index(), rack)));
  }
  for (int at = 0; at < spines; ++at) all.push_back(NodeId::spine(spine_at(node.index(), at)));
  return all;
}

std::vector<Link> Shape::links_at(NodeId node) const {
  std::vector<Link> links;
  for (const NodeId end : switches_of(node)) {
    if (node.is_plane() && end.is_spine()) break;  // Every cable has a leaf at its other end.
    for (Port port = 0; port < ports(end); ++port) {
      links.push_back(link_from(end, port));
      links.push_back(link_from(end, port).reversed());
    }
  }
  return links;
}

std::vector<NodeId> Shape::nodes() const {
  std::vector<NodeId> nodes;
  for (int leaf = 0; leaf < all_leaves(); ++leaf) nodes.push_back(NodeId::leaf(leaf));
  for (int spine = 0; spine < all_spines(); ++spine) nodes.push_back(NodeId::spine(spine));
  for (int host = 0; host < hosts(); ++host) nodes.push_back(NodeId::host(host));
  return nodes;
}

}  // namespace weft
