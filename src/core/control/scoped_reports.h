#pragma once

#include <functional>
#include <span>

#include "core/base/time.h"
#include "core/settings/settings.h"
#include "core/topology/link_state.h"

// The parts of a host's report that depend on its scope: see control/report_scope.h.

namespace weft {

namespace pb {
class Telemetry;
}

// `states` are all that the host knows.
void report_links(std::span<const LinkState> states, HostId self,
                  const std::function<Duration(Link)>& age_of, pb::Telemetry& telemetry);

void report_settings(const Settings& settings, pb::Telemetry& telemetry);

}  // namespace weft
