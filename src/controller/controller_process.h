#pragma once

#include <functional>

#include "config/cluster.h"

namespace weft {

// Runs a controller with its HTTP API, until SIGTERM or SIGINT.
Status run_controller(const Cluster& cluster, NodeId self);

// The same, with a call once it has accepted its state directory.
Status run_watched_controller(const Cluster& cluster, NodeId self,
                              const std::function<void()>& on_start);

}  // namespace weft
