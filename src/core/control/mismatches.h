#pragma once

#include <string>

#include "core/control/leader_term.h"

namespace weft {

// If a host runs with another key, cluster file or version of the protocol than the fabric's, the
// words that follow its name to say so. Otherwise nothing.
std::string describe_mismatch(const LeaderTerm& term, NodeId host, Instant now);

}  // namespace weft
