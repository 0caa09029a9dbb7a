#pragma once

#include <cstdint>
#include <vector>

#include "core/topology/path.h"
#include "core/topology/shape.h"

namespace weft {

inline constexpr LeafId kNoLeaf = 0xffff;

// What the controller hands to one host: all that it knows of the fabric's topology.
//
// It says nothing about failures: hosts find those themselves, so no path set, however stale,
// can put a dead link back in use.
struct PathSet {
  uint64_t version = 0;

  // By host: whether it has joined. Requests to reach any other are refused.
  std::vector<bool> members;

  // By destination leaf: the paths to use first, then the spares. Empty for the host's own leaf,
  // and for one that no cables lead to.
  std::vector<std::vector<Path>> to_leaf;

  // By host: the leaf that it hangs on, or kNoLeaf if the fabric has no such host.
  std::vector<LeafId> leaf_of;

  // Directions that an operator has taken out of use.
  std::vector<Link> drained;

  // It may lack members: it comes from a disk or from another host, or from a controller that has
  // lost its record. No host is refused then.
  bool may_be_old = false;

  bool operator==(const PathSet&) const = default;
};

}  // namespace weft
