#pragma once

#include "config/cluster.h"
#include "daemon/native/underlay.h"

namespace weft {

// A real SRv6 network: one socket, on an interface that `weft setup` has prepared. Each packet is
// sent to the address that spells its path. `cluster` must outlive the result.
Result<std::unique_ptr<Underlay>> open_srv6_underlay(const Cluster& cluster, NodeId self, Port port,
                                                     int lane = 0);

}  // namespace weft
