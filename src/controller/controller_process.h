#pragma once

#include "config/cluster.h"

namespace weft {

// Runs a controller with its HTTP API, until SIGTERM or SIGINT.
Status run_controller(const Cluster& cluster, NodeId self);

}  // namespace weft
