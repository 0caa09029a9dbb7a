#pragma once

#include <vector>

#include "core/topology/node_id.h"

namespace weft {

// A node's ports are numbered from 0. A host has one for each plane, with that plane's number. A
// leaf has its hosts, then its plane's spines. A spine has its plane's leaves.
using Port = int;
inline constexpr Port kNoPort = -1;

// Named by all code that takes a host to have only one port.
inline constexpr int kFirstPlane = 0;

// Which of a switch's ports leads to which neighbour. Those of one tier have consecutive numbers.
struct SwitchPorts {
  NodeId first_below;
  int below = 0;
  NodeId first_above;
  int above = 0;

  // kNoPort unless a cable leads there. `other` may come straight from a packet.
  Port towards(NodeId other) const {
    const int down = other.bits() - first_below.bits();
    if (down >= 0 && down < below) return down;
    const int up = other.bits() - first_above.bits();
    return up >= 0 && up < above ? below + up : kNoPort;
  }
};

// How a two-tier fabric numbers its nodes and ports: as if every leaf had all its hosts, and a
// cable to every spine. Which of them exist is for a Topology to say, and may change while jobs
// run. The shape never changes, so tables are sized by it, and a host's number always tells its
// rack.
//
// A plane is a leaf-spine network with no cable to any other. A rack is the hosts that share a
// leaf, and is the same in every plane. Switches are numbered through all planes, one after
// another.
//
// An ordinary IP network has one plane and no spines that anybody can name. Its leaves stand only
// for racks, and where those are not known each host has one to itself.
struct Shape {
  static constexpr int kMostPlanes = 8;
  static constexpr int kUsualSourcePorts = 128;
  static constexpr int kMostSourcePorts = 1000;  // A short receipt can name so many paths.

  int leaves = 0;  // In each plane, so also the number of racks.
  int spines = 0;  // In each plane.
  int hosts_per_leaf = 0;
  int planes = 1;

  // If it is not 0, switches choose routes by a hash, and a path is one of so many UDP source
  // ports.
  int source_ports = 0;

  static constexpr Shape hashed(int racks, int hosts_per_rack, int ports = kUsualSourcePorts) {
    return {.leaves = racks, .hosts_per_leaf = hosts_per_rack, .source_ports = ports};
  }
  bool is_hashed() const { return source_ports > 0; }
  int paths_in_plane() const { return is_hashed() ? source_ports : spines; }  // Between two racks.

  int hosts() const { return leaves * hosts_per_leaf; }
  int all_leaves() const { return planes * leaves; }
  int all_spines() const { return planes * spines; }

  int rack_of(HostId host) const { return host / hosts_per_leaf; }
  LeafId leaf_of(HostId host, int plane) const { return leaf_at(plane, rack_of(host)); }
  int position_of(HostId host) const { return host % hosts_per_leaf; }

  HostId host_at(int rack, int position) const {
    return static_cast<HostId>(rack * hosts_per_leaf + position);
  }
  LeafId leaf_at(int plane, int rack) const { return static_cast<LeafId>(plane * leaves + rack); }
  SpineId spine_at(int plane, int position) const {
    return static_cast<SpineId>(plane * spines + position);
  }

  int plane_of(NodeId a_switch) const {
    return a_switch.index() / (a_switch.is_leaf() ? leaves : spines);
  }
  int plane_of(Link link) const { return plane_of(link.from.is_host() ? link.to : link.from); }
  int rack_under(NodeId leaf) const { return leaf.index() % leaves; }

  bool contains(NodeId node) const {
    if (node.is_host()) return node.index() < hosts();
    return node.is_switch() && node.index() < (node.is_leaf() ? all_leaves() : all_spines());
  }

  bool has_plane(NodeId node) const { return node.is_plane() && node.index() < planes; }

  bool contains(Link link) const {
    return contains(link.from) && port_towards(link.from, link.to) != kNoPort;
  }

  int ports(NodeId node) const {
    if (node.is_host()) return planes;
    return node.is_leaf() ? hosts_per_leaf + spines : leaves;
  }

  NodeId neighbour(NodeId node, Port port) const {
    if (node.is_host()) return NodeId::leaf(leaf_of(node.index(), port));
    if (node.is_spine()) return NodeId::leaf(leaf_at(plane_of(node), port));
    return port < hosts_per_leaf ? NodeId::host(host_at(rack_under(node), port))
                                 : NodeId::spine(spine_at(plane_of(node), port - hosts_per_leaf));
  }

  Link link_from(NodeId node, Port port) const { return {node, neighbour(node, port)}; }

  // A plane's leaves and then its spines. Any other node stands for itself.
  std::vector<NodeId> switches_of(NodeId node) const;

  // Both directions of each of a node's or a plane's cables, the outward one first.
  std::vector<Link> links_at(NodeId node) const;

  // Every leaf, then every spine, then every host.
  std::vector<NodeId> nodes() const;

  SwitchPorts ports_of(NodeId a_switch) const {
    if (a_switch.is_spine()) return {neighbour(a_switch, 0), leaves};
    return {neighbour(a_switch, 0), hosts_per_leaf, neighbour(a_switch, hosts_per_leaf), spines};
  }

  // kNoPort unless a cable joins the two. `other` may come straight from a packet.
  Port port_towards(NodeId node, NodeId other) const {
    if (!node.is_host()) return ports_of(node).towards(other);
    const bool is_own_leaf =
        other.is_leaf() && contains(other) && rack_under(other) == rack_of(node.index());
    return is_own_leaf ? plane_of(other) : kNoPort;
  }

  bool operator==(const Shape&) const = default;
};

}  // namespace weft
