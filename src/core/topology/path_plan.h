#pragma once

#include <cstdint>
#include <vector>

#include "core/topology/path_set.h"
#include "core/topology/topology.h"

namespace weft {

// Every host's paths to every leaf, in each host's order of preference, in one table. Listed in
// full they would be four million paths at 2,048 hosts. The table is 5 KB, so every host holds all
// of it, and any host can give another its paths while the controller is down.
struct PathPlan {
  // The middle of a path, which many pairs of leaves share.
  struct Route {
    PathId id = 0;
    std::vector<NodeId> via;    // The switches between the two leaves.
    std::vector<bool> reaches;  // By rack: whether the route can end at its leaf.

    bool operator==(const Route&) const = default;
  };

  // The orders of a leaf's hosts are the rows of a Latin square. The nth host's ith choice is
  // `routes[(first_row[i] + n) % routes.size()]`, skipping routes that miss the destination.
  struct Leaf {
    std::vector<HostId> hosts;
    std::vector<uint16_t> routes;  // Those that start here, as indices into PathPlan::routes.
    std::vector<uint16_t> first_row;

    bool operator==(const Leaf&) const = default;
  };

  std::vector<Route> routes;
  std::vector<Leaf> leaves;  // Of all planes.

  // Those of the topology that it was made from.
  CablingVersion version;
  Labels labels;

  // Whether it is consistent, and names only nodes and links that `shape` has numbers for. The
  // functions below need that.
  bool is_valid(const Shape& shape) const;

  bool has_host(HostId host) const;
  int count_hosts(const Shape& shape) const;

  // Leaves out the planes that `shape` lacks, and takes those that only it has to be uncabled. So
  // nodes can be given another number of planes one at a time.
  void fit_planes(const Shape& shape);

  // What it was made from. So a controller that has lost its disk gets that back from any host.
  Topology topology() const;

  static Path path_by(const Route& route, LeafId from, LeafId to);

  // The paths between two leaves of one plane, in the order of the source's `row`th host.
  std::vector<Path> paths_between(LeafId from, LeafId to, size_t row = 0) const;

  // Reads one host's paths in one plane out of the table, with no members and no drains. The plan
  // must have that host.
  PathSet paths_of(HostId host, const Shape& shape, int plane = 0) const;

  bool operator==(const PathPlan&) const = default;
};

}  // namespace weft
