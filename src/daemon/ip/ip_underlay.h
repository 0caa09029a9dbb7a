#pragma once

#include "check/probe_inbox.h"
#include "config/cluster.h"
#include "daemon/native/underlay.h"

namespace weft {

// An ordinary IP network, whose switches choose a route by a hash of addresses and ports. A path is
// a source port, so a host has a sending socket for each, which its lanes share. Each lane receives
// on one port of its own. It needs no privilege.
//
// The probes of `weft check` come to those same ports, and are put in `probes`. `cluster` must
// outlive the result.
Result<std::unique_ptr<Underlay>> open_ip_underlay(const Cluster& cluster, NodeId self,
                                                   std::shared_ptr<check::ProbeInbox> probes);

}  // namespace weft
