#pragma once

#include "check/network.h"
#include "check/report.h"
#include "config/cluster.h"

namespace weft::check {

struct IpReport {
  std::vector<Finding> findings;
  int hosts_proven = 0;  // Full packets came and went, on every lane's port.
};

// Has each of `hosts` probe a few others, on an ordinary IP network. It names those that do not
// answer, ports that are blocked, and an MTU that is too small. It fails only if it cannot finish.
Result<IpReport> check_ip_network(const Cluster& cluster, const std::vector<NodeId>& hosts,
                                  Network& network);

}  // namespace weft::check
