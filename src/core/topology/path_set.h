#pragma once

#include <cstdint>
#include <vector>

#include "core/topology/shape.h"

namespace weft {

// What the controller hands to one host. Between two leaves a path is named by its spine, and
// paths through different spines share no link but the hosts' own.
//
// It says nothing about failures: those are known from notices, which always beat a path set.
struct PathSet {
  uint64_t version = 0;

  // By host: whether it has joined. Requests to reach any other are refused.
  std::vector<bool> members;

  // By destination leaf: the paths to use first, then the spares. Empty for the host's own leaf.
  std::vector<std::vector<SpineId>> spines_to;

  // Directions that an operator has taken out of use.
  std::vector<Link> drained;

  // It comes from a disk, and no other node has said whether it is the newest. A host may then have
  // joined since, so none is refused.
  bool may_be_old = false;

  bool operator==(const PathSet&) const = default;
};

// Orders all the spines for each destination, with every host a member.
PathSet plan_paths(const Shape& shape, HostId host);

}  // namespace weft
