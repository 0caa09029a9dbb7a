#pragma once

#include "config/cluster.h"

namespace weft {

// Each runs one node until it is told to stop. Only a Launcher can start them.
Status run_host(const Cluster& cluster, NodeId self);
Status run_switch(const Cluster& cluster, NodeId self);
Status run_plane(const Cluster& cluster, NodeId self);  // All its switches: see memory/plane.h.

// Runs a host, a switch, a plane or a controller, according to `self`.
Status run_node(const Cluster& cluster, NodeId self);

}  // namespace weft
