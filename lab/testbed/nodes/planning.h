#pragma once

#include <vector>

#include "config/cluster.h"

// Turns a shape and some machines into a cluster plan.
namespace weft {

// Spreads the nodes evenly, and keeps each leaf with its hosts while there are few enough machines.
// Sets the tick, hop_delay and stall_allowance to suit processes on machines of `cores` cores.
ClusterPlan plan_cluster(const Settings& settings, const std::vector<Address>& addresses, int cores,
                         SwitchKind switches = SwitchKind::kProcess, const Cabling& cabling = {});

// Also sets the hop_delay and max_lag that follow from it, and from the size of a packet.
void set_tick(ClusterPlan& plan, Duration tick);

// Without shaping, packets queue in sockets, where no link's clock times them. So this keeps the
// window within what one socket holds. The bound is in packets and not in round trips: a socket has
// no priority class, so the round trip that hosts measure grows with its queue.
void fit_window_to_sockets(ClusterPlan& plan);

// One of the 16 million, so that fabrics run side by side without agreeing on ports.
Address draw_loopback_address(int port);

// Everything on this machine, on such an address.
ClusterPlan plan_local_cluster(const Settings& settings,
                               SwitchKind switches = SwitchKind::kProcess);

// How many cores this process may use.
int usable_cores();

// As many lanes as the links' rate can use, and machines with this many cores can afford.
int suitable_lanes(const ClusterPlan& plan, int cores);

// NetworkOptions::run_length, for a machine that carries kernel switches as well as their hosts.
int suitable_run_length(const ClusterPlan& plan, int cores);

Duration suitable_bulk_tick(const ClusterPlan& plan);
Duration suitable_far_tick(const ClusterPlan& plan);

}  // namespace weft
