#pragma once

#include "config/cluster.h"

namespace weft {

// Readies a host's directory for a shared fabric: tenants can then reach the socket and their own
// received files, and not the operator's files or anybody's transfers.
Status open_to_tenants(const Cluster& cluster, NodeId host);

// Before the process has threads: see clients/keeper.h.
void start_keeper_if_shared(const Cluster& cluster);

}  // namespace weft
