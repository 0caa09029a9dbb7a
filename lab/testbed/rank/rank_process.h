#pragma once

#include "io/descriptor.h"

namespace weft::testbed {

// Plays one rank of a scenario's job, as the machine agent at the other end of `socket` directs,
// until that agent closes it.
void run_rank(Descriptor socket);

}  // namespace weft::testbed
