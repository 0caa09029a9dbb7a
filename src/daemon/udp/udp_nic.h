#pragma once

#include <memory>

#include "config/cluster.h"
#include "daemon/nic.h"
#include "io/event_loop.h"

namespace weft {

// NICs that tunnel a host's packets to its leaves in UDP, as fast as the kernel takes them.
Result<Nics> open_udp_nics(EventLoop& loop, const Cluster& cluster, NodeId self);

}  // namespace weft
