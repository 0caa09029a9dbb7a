#pragma once

#include <string>
#include <string_view>

#include "config/cluster.h"

// The text of cluster.toml. docs/clusters.md describes it.
namespace weft {

Result<ClusterPlan> parse_cluster_file(std::string_view text, std::string_view file_name);
std::string format_cluster_file(const ClusterPlan& plan);

// The [fabric] and [tuning] tables, which must be the same on every machine, in one spelling.
WrittenSettings settings_as_written(const ClusterPlan& plan);

}  // namespace weft
