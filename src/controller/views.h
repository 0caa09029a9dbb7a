#pragma once

#include <nlohmann/json.hpp>

#include "controller/api.h"
#include "core/control/leader_term.h"
#include "core/node/controller.h"

// What a controller knows, as the JSON of its API. Times are seconds since 1970.

namespace weft {

double unix_time(Instant time);

inline nlohmann::json or_null(std::optional<double> value) {
  return value ? nlohmann::json(*value) : nlohmann::json();
}

// An operation as operators are shown it. The hash of a group's placement serves only to tell jobs
// apart, so a job's name takes its place.
std::string label_of(const std::string& job, const std::string& description);

nlohmann::json controller_view(Controller& controller, NodeId self, Instant now);

// With `only` some leaves, it has no list that grows with the number of hosts.
nlohmann::json status_view(const LeaderTerm& term, const Settings& settings,
                           std::optional<LeafRange> only, Instant now);

// Takes users' names and paths out of a status, for a reader who may be anybody.
void hide_file_names(nlohmann::json& status);
nlohmann::json trace_view(const LeaderTerm& term, HostId from, HostId to);
nlohmann::json drains_view(const FabricConfig& config);

}  // namespace weft
