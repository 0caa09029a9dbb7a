#pragma once

#include <string>

#include "core/node/controller.h"

namespace weft {

// In Prometheus's text format. A standby has only the controller's own metrics.
std::string write_metrics(Controller& controller, const Settings& settings,
                          size_t controller_problems, Instant now);

// A fabric of 16,384 hosts has half a million counters of links and hosts, which are too many for
// one scrape. So those of a large fabric are only in these parts, which are otherwise empty.
inline constexpr size_t kMetricsParts = 16;
std::string write_metrics_part(Controller& controller, size_t part, Instant now);

}  // namespace weft
