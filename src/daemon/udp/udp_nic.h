#pragma once

#include <memory>

#include "config/cluster.h"
#include "daemon/nic.h"
#include "io/event_loop.h"

namespace weft {

// A NIC that tunnels a host's packets to its leaf in UDP, as fast as the kernel takes them.
Result<std::unique_ptr<Nic>> open_udp_nic(EventLoop& loop, const Cluster& cluster, NodeId self);

}  // namespace weft
