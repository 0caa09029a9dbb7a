#include "core/topology/shape.h"

namespace weft {

std::vector<Link> Shape::links_at(NodeId node) const {
  std::vector<Link> links;
  for (Port port = 0; port < ports(node); ++port) {
    links.push_back(link_from(node, port));
    links.push_back(link_from(node, port).reversed());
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
