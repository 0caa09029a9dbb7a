#pragma once

#include <chrono>
#include <span>
#include <vector>

#include "core/account/call_account.h"

namespace weft {

// For each account, how far its host's wall clock is ahead of the median host's.
//
// Clocks are believed unless a packet arrived before it was sent. A long time on the way proves
// nothing, since its receiver may have been starved. So each reading only bounds the difference of
// two clocks from one side, and this finds the least correction that meets all bounds. What remains
// is about one packet's time on the way for each reading in the chain that links two hosts.
std::vector<std::chrono::nanoseconds> find_clock_errors(std::span<const CallAccount> accounts);

}  // namespace weft
