#pragma once

#include <span>

#include "core/collective/collective.h"
#include "core/topology/link_state.h"
#include "core/wire/relief.h"

namespace weft {

// Whether the call has more than one plan: it is a large all-reduce by `auto`, over several hosts.
bool may_relieve(const Collective& collective, const Roster& roster, const Settings& settings);

// The relief under which such a call should end soonest, if `links` are as one host believes. It is
// empty unless that is clearly sooner than the usual plan would do `part_left` of the call. Only a
// greater relief can replace the one `in_force`, so that one's hosts are added where this takes it.
Relief choose_relief(const Collective& collective, const Roster& roster, const Settings& settings,
                     std::span<const LinkState> links, double part_left,
                     const Relief& in_force = {});

}  // namespace weft
