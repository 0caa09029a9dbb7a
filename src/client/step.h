#pragma once

#include <vector>

#include "client/lineage.h"

namespace weft::clients {

// A rank that has missed a plain call, in a group that then failed, must not meet it in a step.
inline constexpr const char* kStepLabel = "(step)";

// Makes all-reduces and broadcasts with one outcome for all who survive, and returns what became of
// each rank. See weft_step.
//
// A rank notes that it holds the results, passes a barrier, and only then delivers them. So once
// any rank has delivered, all hold them, and a vote finds that the step stands. If it finds that
// somebody does not hold them, nobody has delivered, and the successor makes the step again.
//
// `roots` is an error if a root is known to be lost already. The step then fails with it.
Result<std::vector<weft_fate>> make_step(Lineage& group, std::vector<Call> calls,
                                         Status roots = {});

}  // namespace weft::clients
