#pragma once

#include <span>
#include <vector>

#include "core/control/diagnosis.h"

namespace weft {

// Where switches hash, no link can be named. A host knows only to which others its paths suffer.
struct TroubledPair {
  HostId from = 0;
  HostId to = 0;
  int silent_paths = 0;
  int loss_in_ten_thousand = 0;
};

// What the hosts that answer have last reported.
std::vector<TroubledPair> troubled_pairs(const LeaderTerm& term, Instant now);

// One problem for each host or rack that such pairs have in common, at either end.
void find_troubled_ends(std::span<const TroubledPair> pairs, const Shape& shape,
                        std::vector<Problem>& problems);

}  // namespace weft
