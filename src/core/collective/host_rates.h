#pragma once

#include <optional>
#include <span>

#include "core/collective/roster.h"
#include "core/topology/link_state.h"
#include "core/wire/relief.h"

namespace weft {

// The rates of a group's hosts, each the sum of its ports', if `links` are as host `self` believes.
// None if no cable of the group is unwell. Otherwise at least one host has the full rate.
std::optional<HostRates> find_host_rates(const Roster& roster, const Shape& shape, HostId self,
                                         std::span<const LinkState> links);

// The group's hosts in the order of HostRates.
std::vector<HostId> hosts_in_order(const Roster& roster);

}  // namespace weft
