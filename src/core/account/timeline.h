#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>

#include "core/account/table.h"

namespace weft {

// One call in Chrome's Trace Event Format, which Perfetto opens. Each host is a process, with a
// track each for the call's phases, for its ports and for its processor.
//
// `table` was joined from `accounts`. Of more than `most_hosts`, it has those that the table names,
// and an even sample of the others.
nlohmann::json timeline_of(const CallTable& table, std::span<const CallAccount> accounts,
                           size_t most_hosts);

}  // namespace weft
