#pragma once

#include <vector>

#include "lab/scenario/result.h"

namespace weft {

// The links whose load the --html page plots: both directions of the uplinks of one leaf. That is
// the leaf of the first fault on an uplink or, without one, of the first job's first host.
std::vector<Link> pictured_links(const Scenario& scenario);

// Their loads in equal bins up to the end of the last step, as offered bytes over the nominal rate:
// {"bin_s": 0.0001, "links": {"leaf3>spine0": [0.98, 1.01]}}
ScenarioResult describe_link_load(const Scenario& scenario, const Record& record);

}  // namespace weft
