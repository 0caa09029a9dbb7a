#pragma once

#include <span>
#include <string>

#include "lab/scenario/result.h"

namespace weft::cli {

// One HTML page that needs nothing else, with `summary` as its text and plots of the results.
std::string report_page(const std::string& title, const std::string& summary,
                        std::span<const ScenarioResult> results);

}  // namespace weft::cli
