#pragma once

#include <string>
#include <utility>
#include <vector>

#include "config/table_reader.h"
#include "core/settings/settings.h"

// The keys that scenarios and cluster files have in common.
namespace weft {

using TuningValues = std::vector<std::pair<std::string, double>>;

// The shape, link_rate, paths, payload and buffer of a [fabric] table.
void read_fabric_settings(TableReader& table, Settings& settings);

// Applies a [tuning] table, and lists what it said.
void read_tuning(TableReader& table, const toml::table& keys, Tuning& tuning, TuningValues& values);

}  // namespace weft
