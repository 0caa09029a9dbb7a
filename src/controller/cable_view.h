#pragma once

#include <nlohmann/json.hpp>

#include "core/control/leader_term.h"

namespace weft {

// One cable's recent history, and the evidence about each of its directions; for a host's cable,
// about the host too. `link` is either direction of a cable in the topology.
nlohmann::json cable_view(const LeaderTerm& term, const Shape& shape, Link link, Instant now);

}  // namespace weft
