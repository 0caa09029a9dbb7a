#pragma once

#include <span>
#include <string>

#include "lab/scenario/result.h"

namespace weft {

// A table for each job, with a row for each policy. `results` are of one scenario: those of one
// policy together, and every policy on the same seeds.
std::string summarize_comparison(std::span<const ScenarioResult> results);

// Its first line, and its figures: for each job, a row of texts for each policy.
std::string comparison_heading(std::span<const ScenarioResult> results);
ScenarioResult tabulate_comparison(std::span<const ScenarioResult> results);

}  // namespace weft
