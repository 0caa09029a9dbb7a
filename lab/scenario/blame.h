#pragma once

#include <optional>
#include <string>
#include <vector>

#include "lab/scenario/record.h"
#include "lab/scenario/scenario.h"

namespace weft {

// When any node first marked one of a fault's link directions as failed.
std::optional<Duration> detection_time(const Scenario& scenario, const Fault& fault,
                                       const std::vector<Verdict>& verdicts);

// Every direction ever declared failed. A switch that all its neighbouring switches found silent is
// named instead of its links.
std::vector<std::string> blamed(const Shape& shape, const std::vector<Verdict>& verdicts);

}  // namespace weft
