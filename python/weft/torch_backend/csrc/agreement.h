// A rank's part in a broadcast, a gather, a scatter or an all-to-all does not show whether all
// other ranks have made the same call. These must still succeed on none if any two differ.
#pragma once

#include <optional>

#include "group.h"

namespace weft::pytorch {

// May return a small call, to be started just before `call`. Collectives end in their order, so
// that one's failure is this one's. Whether it does depends only on what all ranks have in common.
std::optional<Call> require_agreement(Call& call, const Group& group);

}  // namespace weft::pytorch
