#pragma once

#include <string>

#include "core/node/controller.h"

namespace weft {

// In Prometheus's text format. A standby has only the controller's own metrics.
std::string write_metrics(Controller& controller, const Settings& settings, Instant now);

}  // namespace weft
