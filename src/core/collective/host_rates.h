#pragma once

#include <optional>
#include <vector>

#include "core/collective/group_ports.h"
#include "core/collective/roster.h"
#include "core/wire/relief.h"

namespace weft {

// The rates of a group's hosts, each the sum of its ports'.
// None if no cable of the group is unwell. Otherwise at least one host has the full rate.
std::optional<HostRates> find_host_rates(const Roster& roster, const GroupPorts& ports);

// The group's hosts in the order of HostRates.
std::vector<HostId> hosts_in_order(const Roster& roster);

}  // namespace weft
