#pragma once

#include "io/descriptor.h"

namespace weft::testbed {

// Plays one rank of a scenario's job, as the share at the other end of `socket` directs, until
// that share hangs up.
void run_rank(Descriptor socket);

}  // namespace weft::testbed
