#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "lab/scenario/record.h"
#include "lab/scenario/scenario.h"

namespace weft {

using ScenarioResult = nlohmann::ordered_json;

// The result that docs/scenarios.md describes: adds ideals, slowdowns, detection times and blame.
ScenarioResult make_result(const Scenario& scenario, const Record& record);

// A summary of the result that fits on one screen.
std::string summarize(const ScenarioResult& result);

// The headings of that summary.
std::string summarize_fabric(const ScenarioResult& result);
std::string name_job(const ScenarioResult& job);

// 0 if every step was ok, 1 if one failed explicitly, 3 if anything was wrong.
int exit_status_of(const Record& record);

}  // namespace weft
