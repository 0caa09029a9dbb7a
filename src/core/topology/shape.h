#pragma once

#include <vector>

#include "core/topology/node_id.h"

namespace weft {

// A node's ports are numbered from 0. A host has one. A leaf has its hosts, then the spines.
// A spine has the leaves.
using Port = int;
inline constexpr Port kNoPort = -1;

// How a two-tier fabric numbers its nodes and ports: as if every leaf had all its hosts, and a
// cable to every spine. Which of them exist is for a Topology to say, and may change while jobs
// run. The shape never changes, so tables are sized by it, and a host's number always tells its
// leaf.
struct Shape {
  int leaves = 0;
  int spines = 0;
  int hosts_per_leaf = 0;

  int hosts() const { return leaves * hosts_per_leaf; }
  LeafId leaf_of(HostId host) const { return static_cast<LeafId>(host / hosts_per_leaf); }
  int position_of(HostId host) const { return host % hosts_per_leaf; }
  HostId host_at(int leaf, int position) const {
    return static_cast<HostId>(leaf * hosts_per_leaf + position);
  }

  bool contains(NodeId node) const {
    if (node.is_host()) return node.index() < hosts();
    return node.is_switch() && node.index() < (node.is_leaf() ? leaves : spines);
  }

  bool contains(Link link) const {
    return contains(link.from) && port_towards(link.from, link.to) != kNoPort;
  }

  int ports(NodeId node) const {
    if (node.is_host()) return 1;
    return node.is_leaf() ? hosts_per_leaf + spines : leaves;
  }

  NodeId neighbour(NodeId node, Port port) const {
    if (node.is_host()) return NodeId::leaf(leaf_of(node.index()));
    if (node.is_spine()) return NodeId::leaf(port);
    return port < hosts_per_leaf ? NodeId::host(host_at(node.index(), port))
                                 : NodeId::spine(port - hosts_per_leaf);
  }

  Link link_from(NodeId node, Port port) const { return {node, neighbour(node, port)}; }

  // Both directions of each of a node's cables, the outward one first.
  std::vector<Link> links_at(NodeId node) const;

  // Every leaf, then every spine, then every host.
  std::vector<NodeId> nodes() const;

  // kNoPort unless a cable joins the two. `other` may come straight from a packet.
  Port port_towards(NodeId node, NodeId other) const {
    if (node.is_host()) return other == neighbour(node, 0) ? 0 : kNoPort;
    if (node.is_spine()) return other.is_leaf() && other.index() < leaves ? other.index() : kNoPort;
    if (other.is_spine()) return other.index() < spines ? hosts_per_leaf + other.index() : kNoPort;
    const int position = other.index() - node.index() * hosts_per_leaf;
    return other.is_host() && position >= 0 && position < hosts_per_leaf ? position : kNoPort;
  }

  bool operator==(const Shape&) const = default;
};

}  // namespace weft
