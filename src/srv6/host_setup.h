#pragma once

#include <string>

#include "config/cluster.h"

// What a host needs before an unprivileged daemon can choose its packets' paths: an address, a
// route to its leaf, a large enough MTU, and a filter that corrects the UDP checksum. Both
// functions act on the calling thread's network namespace.
namespace weft::srv6 {

// Needs root. It may be repeated, and its effects last until the machine restarts.
Status set_up_host(const ClusterPlan& plan, NodeId host, const std::string& interface);

// Returns the index of the host's interface, or says what it lacks and how to mend that.
Result<int> check_host(const Cluster& cluster, NodeId host);

}  // namespace weft::srv6
