#pragma once

#include <nlohmann/json.hpp>
#include <vector>

#include "check/daemon_network.h"
#include "check/ip_check.h"

// What `weft check` and `weft status` share.
namespace weft::cli {

inline nlohmann::json as_json(const std::vector<check::Finding>& findings) {
  nlohmann::json list = nlohmann::json::array();
  for (const auto& [kind, subjects, text, advice] : findings) {
    list.push_back({{"kind", kind}, {"subjects", subjects}, {"text", text}, {"advice", advice}});
  }
  return list;
}

inline Result<check::IpReport> probe_ip_network(const Cluster& cluster,
                                                const std::vector<NodeId>& hosts) {
  const auto network = check::DaemonNetwork::open(cluster);
  if (!network) return network.error();
  return check::check_ip_network(cluster, hosts, **network);
}

}  // namespace weft::cli
