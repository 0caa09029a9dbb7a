#pragma once

#include "core/base/random.h"
#include "core/collective/collective.h"

namespace weft::sim {

// Replaces the count of an all-gather, a reduce-scatter or an uneven kind by those of all its
// parts, for all ranks. Some parts are empty, and some are several times the old count.
void draw_counts(Collective& call, const Roster& roster, Random& random);

}  // namespace weft::sim
