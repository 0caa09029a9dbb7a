#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "core/topology/labels.h"
#include "core/topology/path_lists.h"

namespace weft {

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
// can put a dead link back in use. Copies share all that is large.
struct PathSet {
  uint64_t version = 0;
  int plane = 0;

  // The version of the protocol that every member speaks, and in which packets are to be written.
  uint8_t protocol = 0;

  // By host: whether it has joined. Requests to reach any other are refused.
  Bitmap members;

  PathLists to_leaf;

  // By host: the leaf that it hangs on, or kNoLeaf if it has no cable into this plane.
  SharedArray<LeafId> leaf_of;

  std::shared_ptr<const PlaneMap> map;

  Labels labels;  // Of all planes, and only in the first plane's set.

  // This plane's directions that an operator has taken out of use, in order.
  SharedArray<Link> drained;

  // It may lack members: it comes from a disk or from another host, or from a controller that has
  // lost its record. No host is refused then.
  bool may_be_old = false;

  // For a host that has been given none yet.
  static PathSet blank(const Shape& shape);

  // `link` may come straight from a packet.
  bool has_link(Link link) const;

  // Members or not, in rising order.
  std::span<const HostId> hosts_on(LeafId leaf) const {
    const std::optional<size_t> rack = map ? map->rack_under(leaf) : std::nullopt;
    return rack ? map->hosts_in[*rack] : std::span<const HostId>();
  }

  // By its name in the plan. Only a fabric without a plan has hosts that go by their numbers.
  std::optional<HostId> host_called(std::string_view name) const;

  Census census(HostId self) const;

  // Of the paths, or of the drains on them.
  PathChanges changes_since(const PathSet& before, HostId self) const;

  bool operator==(const PathSet& other) const;
};

}  // namespace weft
