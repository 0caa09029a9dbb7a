#pragma once

#include <string>

#include "config/cluster.h"

// What each port of a host needs before an unprivileged daemon can choose its packets' paths: an
// address, a route to its leaf, a large enough MTU, and a filter that corrects the UDP checksum.
// These functions act on the calling thread's network namespace.
namespace weft::srv6 {

// Needs root. It may be repeated, and its effects last until the machine restarts.
Status set_up_port(const ClusterPlan& plan, NodeId host, Port port, const std::string& interface);

// Says what the port's interface lacks, and how to mend that.
Status check_port(const Cluster& cluster, NodeId host, Port port);

struct Interface {
  std::string name;
  int index = 0;
  int mtu = 0;
  std::string bus_address;  // Such as "0000:3b:00.0". Empty for a virtual one.
};

// Fails as check_port() does.
Result<Interface> find_port(const Cluster& cluster, NodeId host, Port port);

}  // namespace weft::srv6
