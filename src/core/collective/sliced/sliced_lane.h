#pragma once

#include <memory>

#include "core/collective/sliced/sliced_call.h"

namespace weft {

// Each lane is an all-reduce of its own slices, with its own logs, streams and scratch.
Result<CallPlan> plan_lanes(const std::shared_ptr<SlicedCall>& call);

}  // namespace weft
