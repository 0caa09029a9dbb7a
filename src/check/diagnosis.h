#pragma once

#include "check/evidence.h"
#include "check/report.h"
#include "config/cluster.h"

namespace weft::check {

// Explains every step that is not proven, by as few mistakes as will do. `hosts` are those that
// answered.
std::vector<Finding> diagnose(const ClusterPlan& plan, const std::set<NodeId>& hosts,
                              const Evidence& evidence);

// "leaf-a:swp7" or, where the plan names no ports, "leaf0's port to spine1".
std::string name_of_port(const Cabling& cabling, Link link);

// The first few, and how many more there are.
std::string listed(const std::vector<std::string>& names);

}  // namespace weft::check
