#pragma once

#include <vector>

#include "core/collective/collective.h"
#include "core/topology/link_state.h"
#include "core/topology/plane_view.h"
#include "core/wire/relief.h"

namespace weft {

// Whether the call's plan goes by its hosts' rates: it is a large all-reduce by `auto`.
bool may_share_by_rates(const Collective& collective, const Roster& roster,
                        const Settings& settings);

// Whether the call has more than one plan: for that reason, or to keep hosts apart that have no
// plane in common.
bool may_relieve(const Collective& collective, const Roster& roster, const Settings& settings);

// One host's view of such a call.
struct ReliefChoice {
  const Collective& collective;
  const Roster& roster;
  const Settings& settings;
  HostId self;
  std::vector<LinkState> links;
  std::vector<PlaneView> planes{};  // Without them, every cable is taken to exist.

  // Not proven again yet. Only a call too small to change its plan later goes by them.
  std::vector<LinkState> dead_before_restart{};

  // Empty unless another plan is needed, or would end clearly sooner than the usual one.
  Relief at_start() const;

  // A greater relief if this host should now propose one, and otherwise the one `in_force`. Its
  // first lane has reduced its blocks of the first `bytes_reduced`.
  Relief revised(const Relief& in_force, uint64_t bytes_reduced) const;
};

// Those that its last epoch takes to be slow, in rising order.
std::vector<HostId> hosts_relieved_by(const Relief& relief, const Roster& roster);

}  // namespace weft
