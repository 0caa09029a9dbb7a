#pragma once

#include <cstdint>
#include <vector>

#include "core/topology/path_set.h"
#include "core/topology/topology.h"

namespace weft {

// Every host's paths to every leaf, in each host's order of preference, in one table. Listed in
// full they would be four million paths at 2,048 hosts. The table is small, so every host holds all
// of it, and any host can give another its paths while the controller is down.
struct PathPlan {
  using Route = PlannedRoute;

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

  // If so, the leaves list only their hosts, and each has the square that usual_square() gives it.
  // A host then need work out only its own.
  bool implies_squares = false;

  // Those of the topology that it was made from.
  CablingVersion version;
  Labels labels;

  // Whether it is consistent, and names only nodes and links that `shape` has numbers for. The
  // functions below need that.
  bool is_valid(const Shape& shape) const;

  bool has_host(HostId host) const;

  // A leaf, without its hosts, that has a cable to each spine of its plane whose route reaches it.
  Leaf usual_square(LeafId leaf, const Shape& shape) const;
  void spell_out_squares(const Shape& shape);

  // Leaves out the planes that `shape` lacks, and takes those that only it has to be uncabled. So
  // nodes can be given another number of planes one at a time.
  void fit_planes(const Shape& shape);

  // What it was made from. So a controller that has lost its disk gets that back from any host.
  // Its squares must be spelt out.
  Topology topology() const;

  std::shared_ptr<const PlaneMap> map_of(int plane, const Shape& shape) const;

  // Reads one host's paths in one plane out of the table, with no members and no drains. The plan
  // must have that host.
  PathSet paths_of(HostId host, const std::shared_ptr<const PlaneMap>& map) const;
  PathSet paths_of(HostId host, const Shape& shape, int plane = 0) const {
    return paths_of(host, map_of(plane, shape));
  }

  bool operator==(const PathPlan&) const = default;
};

bool are_valid_labels(const Labels& labels, const Shape& shape);

}  // namespace weft
