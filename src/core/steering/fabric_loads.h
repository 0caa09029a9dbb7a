#pragma once

#include <cstdint>
#include <vector>

#include "core/settings/settings.h"

namespace weft {

// The switches' counters as the controller last read them, in the form that it passes to one host.
// A load is the percent of its rate that a link carried, plus the percent of its queue that was
// full.
struct FabricLoads {
  std::vector<uint8_t> uplinks;    // Of the host's own leaf, by spine.
  std::vector<uint8_t> downlinks;  // By spine, then by leaf.
};

// Under any other policy no load is ever reported.
inline bool shares_loads(const Settings& settings) {
  return settings.policy == "greedy";
}

}  // namespace weft
