#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "core/topology/labels.h"
#include "core/topology/shape.h"

namespace weft {

// Orders the cablings of one fabric.
struct CablingVersion {
  // Drawn when the fabric is made, so that what an earlier fabric left on a disk never seems newer.
  uint32_t origin = 0;
  uint32_t number = 0;  // 0 is the full grid of a fabric that has no cabling plan.

  bool is_after(CablingVersion other) const {
    return origin == other.origin && number > other.number;
  }

  // Whether the fabric was made with it, so that it needed no `apply`. A fabric that was made as a
  // full grid has no origin.
  bool is_first() const { return number <= (origin == 0 ? 0 : 1); }

  static CablingVersion from_bits(uint64_t bits) {
    return {static_cast<uint32_t>(bits >> 32), static_cast<uint32_t>(bits)};
  }
  uint64_t bits() const { return uint64_t{origin} << 32 | number; }

  bool operator==(const CablingVersion&) const = default;
};

// How a fabric is cabled: a graph of hosts and switches. Leaves may have different numbers of
// hosts, and need not have a cable to every spine.
class Topology {
 public:
  // Every leaf has its full number of hosts and a cable to every spine.
  static Topology fully_cabled(const Shape& shape);

  void add_cable(NodeId one, NodeId other);
  void remove_cable(NodeId one, NodeId other);
  void remove_node(NodeId node);

  // A node belongs to the fabric while it has a cable.
  bool contains(NodeId node) const { return neighbours_.contains(node); }
  bool has_cable(NodeId one, NodeId other) const {
    return std::ranges::binary_search(neighbours(one), other);
  }
  const std::vector<NodeId>& neighbours(NodeId node) const;  // In rising order.

  // In the first plane that it has a cable into.
  NodeId leaf_of(HostId host) const { return *neighbours_.at(NodeId::host(host)).begin(); }

  // Each in rising order.
  std::vector<NodeId> hosts() const { return nodes_that(&NodeId::is_host); }
  std::vector<NodeId> leaves() const { return nodes_that(&NodeId::is_leaf); }
  std::vector<NodeId> spines() const { return nodes_that(&NodeId::is_spine); }
  std::vector<NodeId> switches() const { return nodes_that(&NodeId::is_switch); }
  std::vector<NodeId> hosts_on(NodeId leaf) const;

  // Each cable once, as the direction that leads away from its leaf.
  std::vector<Link> cables() const;

  CablingVersion version() const { return version_; }
  void set_version(CablingVersion version) { version_ = version; }

  // Empty if nodes go by their numbers.
  const Labels& labels() const { return labels_; }
  void set_label(NodeId node, Label label) { labels_[node] = std::move(label); }
  void set_labels(Labels labels) { labels_ = std::move(labels); }
  Label label_of(NodeId node) const;

  // Whether this has the very node that `other` knows by this number, and has not given the number
  // to another.
  bool has_same_node(const Topology& other, NodeId node) const {
    return contains(node) && label_of(node).key() == other.label_of(node).key();
  }

  bool operator==(const Topology&) const = default;

 private:
  std::vector<NodeId> nodes_that(bool (NodeId::*is_wanted)() const) const;

  std::map<NodeId, std::vector<NodeId>> neighbours_;
  CablingVersion version_;
  Labels labels_;
};

}  // namespace weft
