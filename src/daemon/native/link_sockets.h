#pragma once

#include "config/cluster.h"
#include "io/descriptor.h"

// The options of sockets that carry a host's packets, whatever network is beneath them.
namespace weft {

// How late the daemon's next wake can be.
inline constexpr Duration kLateWake = 200us;

void prepare_to_send(const Descriptor& socket, const ClusterPlan& plan);
void prepare_to_receive(const Descriptor& socket, const ClusterPlan& plan);

}  // namespace weft
