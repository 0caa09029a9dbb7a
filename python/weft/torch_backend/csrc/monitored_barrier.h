#pragma once

#include "group.h"

namespace weft::pytorch {

// A barrier in which rank 0 names the first rank that has not come in time, or all of them. The
// group goes on. The errors begin with Gloo's words, since scripts and PyTorch's tests look for
// them.
void monitored_barrier(Group& group, Seconds timeout, bool names_all);

}  // namespace weft::pytorch
