#pragma once

#include "config/cluster.h"
#include "daemon/nic.h"

namespace weft::bypass {

// The first lane's NICs. They are the interfaces that `weft setup` has prepared in the calling
// thread's network namespace or, on switches of the kind `memory`, stand-ins for them. Only one
// call in a process can succeed.
Result<Nics> open_dpdk_nics(EventLoop& loop, const Cluster& cluster, NodeId self);

}  // namespace weft::bypass
