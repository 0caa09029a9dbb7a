#pragma once

#include <string>

#include "core/control/leader_term.h"

namespace weft {

inline constexpr char kOfOtherFabric[] =
    "has another `salt`, or another `id` in cluster.toml. Copy the right files to it, or to this "
    "machine, and restart. If it has ever received files so, run `weft adopt --marked` on it "
    "before "
    "the restart";

inline constexpr char kNamesNoFabric[] =
    "is refused: it runs release 0.4.0 or an earlier one. Install this release there";

// If a host runs with another key, cluster file or version of the protocol than the fabric's, the
// words that follow its name to say so. Otherwise nothing.
std::string describe_mismatch(const LeaderTerm& term, NodeId host, Instant now);

}  // namespace weft
