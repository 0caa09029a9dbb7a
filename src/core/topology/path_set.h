#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "core/topology/labels.h"
#include "core/topology/path.h"
#include "core/topology/shape.h"

namespace weft {

inline constexpr LeafId kNoLeaf = 0xffff;

// How much of a fabric exists, as one host sees it.
struct Census {
  int hosts = 0;
  int hosts_on_leaf = 0;  // Its own leaf.
  int uplinks = 0;        // Of that leaf.
};

// What the controller hands to one host for each plane: all that it knows of that plane's topology.
// Switches have their numbers in the whole fabric, so the rows of other planes' leaves are empty.
//
// It says nothing about failures: hosts find those themselves, so no path set, however stale,
// can put a dead link back in use.
struct PathSet {
  uint64_t version = 0;
  int plane = 0;

  // The version of the protocol that every member speaks, and in which packets are to be written.
  uint8_t protocol = 0;

  // By host: whether it has joined. Requests to reach any other are refused.
  std::vector<bool> members;

  // By destination leaf: the paths to use first, then the spares. Empty for the host's own leaf,
  // and for one that no cables lead to.
  std::vector<std::vector<Path>> to_leaf;

  // By host: the leaf that it hangs on, or kNoLeaf if it has no cable into this plane.
  std::vector<LeafId> leaf_of;

  // By leaf and then spine: whether a cable joins them.
  std::vector<std::vector<bool>> spines_of;

  Labels labels;  // Of all planes, and only in the first plane's set.

  // This plane's directions that an operator has taken out of use, in order.
  std::vector<Link> drained;

  // It may lack members: it comes from a disk or from another host, or from a controller that has
  // lost its record. No host is refused then.
  bool may_be_old = false;

  // `link` may come straight from a packet.
  bool has_link(Link link) const {
    const auto [leaf, other] = link.from.is_leaf() ? link : link.reversed();
    if (!leaf.is_leaf() || leaf.index() >= spines_of.size()) return false;
    const size_t index = other.index();
    if (other.is_host()) return index < leaf_of.size() && leaf_of[index] == leaf.index();
    const std::vector<bool>& spines = spines_of[leaf.index()];
    return other.is_spine() && index < spines.size() && spines[index];
  }

  // By its name in the plan. Only a fabric without a plan has hosts that go by their numbers.
  std::optional<HostId> host_called(std::string_view name) const {
    for (const auto& [node, label] : labels) {
      if (node.is_host() && label.name == name) return node.index();
    }
    const std::optional<NodeId> node = NodeId::parse_numbered(name);
    if (!labels.empty() || !node || !node->is_host() || node->numbered_name() != name ||
        node->index() >= leaf_of.size()) {
      return std::nullopt;
    }
    return node->index();
  }

  Census census(HostId self) const {
    const int hosts = static_cast<int>(std::ssize(leaf_of) - std::ranges::count(leaf_of, kNoLeaf));
    if (leaf_of[self] == kNoLeaf) return {hosts};
    return {hosts, static_cast<int>(std::ranges::count(leaf_of, leaf_of[self])),
            static_cast<int>(std::ranges::count(spines_of[leaf_of[self]], true))};
  }

  bool operator==(const PathSet&) const = default;
};

}  // namespace weft
