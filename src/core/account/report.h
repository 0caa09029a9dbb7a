#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>

#include "core/account/table.h"

// The tables as JSON, which docs/explain.md describes, and that JSON as text for a terminal.
namespace weft {

nlohmann::ordered_json call_to_json(const CallTable& call);
std::string format_call(const nlohmann::ordered_json& call);

// {"calls": how many, "median": a table, "slowest": a table}. There must be at least one call.
nlohmann::ordered_json job_to_json(std::span<const CallTable> calls);
std::string format_job(const nlohmann::ordered_json& job);

nlohmann::ordered_json packets_to_json(
    const PacketCounts& counts);  // Kinds with none are left out.

}  // namespace weft
