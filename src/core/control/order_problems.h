#pragma once

#include "core/control/diagnosis.h"

namespace weft {

// Adds the ways in which operators' drains and cablings do not hold as they were confirmed.
void find_order_problems(const LeaderTerm& term, Instant now, std::vector<Problem>& problems);

}  // namespace weft
