#pragma once

#include "core/topology/path_plan.h"
#include "core/topology/topology.h"

namespace weft {

// The controller's choice of paths: between two leaves, one through each spine that has a cable to
// both. `shape` gives only the range of the nodes' numbers.
PathPlan make_plan(const Topology& topology, const Shape& shape);

// For a host that runs without a controller, as in a test: what it would be given in a fully cabled
// fabric that every host has joined.
PathSet plan_paths(const Shape& shape, HostId host, int plane = 0);

}  // namespace weft
