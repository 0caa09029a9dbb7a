#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "config/cluster.h"
#include "controller/operator_api.h"

// The commands' end of the operators' API. Each finds the leading controller by itself.

namespace weft {

// With no controller serving, these ask the nodes directly, which takes the fabric's key.
Result<nlohmann::json> fetch_status(const Cluster& cluster,
                                    std::optional<LeafRange> only = std::nullopt);

// The names of the hosts and controllers, under the fingerprint of the keys that each holds.
Result<nlohmann::json> fetch_key_holders(const Cluster& cluster);
Result<nlohmann::json> fetch_trace(const Cluster& cluster, const std::string& from,
                                   const std::string& to);
Result<nlohmann::json> fetch_explanation(const Cluster& cluster, const ExplainRequest& request);

Result<nlohmann::json> send_drain(const Cluster& cluster, const DrainRequest& request);
Result<nlohmann::json> send_cabling(const Cluster& cluster, const CablingRequest& request);
Result<nlohmann::json> send_turn(const Cluster& cluster, const TurnRequest& request,
                                 Duration timeout);

}  // namespace weft
