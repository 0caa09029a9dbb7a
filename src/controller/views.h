#pragma once

#include <nlohmann/json.hpp>

#include "core/control/leader_term.h"
#include "core/node/controller.h"

// What a controller knows, as the JSON of its API. Times are seconds since 1970.

namespace weft {

nlohmann::json controller_view(Controller& controller, NodeId self, Instant now);
nlohmann::json status_view(const LeaderTerm& term, const Settings& settings, Instant now);
nlohmann::json trace_view(const LeaderTerm& term, HostId from, HostId to);
nlohmann::json drains_view(const FabricConfig& config);

}  // namespace weft
