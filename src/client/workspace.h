#pragma once

#include "client_protocol/protocol.h"

namespace weft::clients {

// Enough for any schedule's progress words and scratch. Pages that are not touched cost nothing.
uint64_t workspace_bytes(const Collective& collective, const Roster& roster, BufferSizes sizes,
                         const Welcome& fabric);

}  // namespace weft::clients
