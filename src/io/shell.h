#pragma once

#include <string>

#include "core/base/result.h"

namespace weft {

// Runs a shell command in the calling thread's network namespace, feeds it `input`, and waits for
// it. The error quotes what it printed. The system's tools are on its PATH, whatever ours is.
Status run_shell(const std::string& command, const std::string& input = "");

}  // namespace weft
