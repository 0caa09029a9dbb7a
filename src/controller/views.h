#pragma once

#include <nlohmann/json.hpp>

#include "core/control/tenure.h"
#include "core/node/controller.h"

// What a controller knows, as the JSON of its API. Times are seconds since 1970.

namespace weft {

nlohmann::json census_view(Controller& controller, NodeId self, Instant now);
nlohmann::json status_view(const Tenure& tenure, const Settings& settings, Instant now);
nlohmann::json trace_view(const Tenure& tenure, const Shape& shape, HostId from, HostId to);
nlohmann::json drains_view(const Bulletin& bulletin);

}  // namespace weft
