#pragma once

#include <functional>
#include <string>

#include "lab/soak/checker.h"

namespace weft::soak {

enum class Detail { kEvents, kPackets };

// Prints one line for each event of a run, for debugging a failed seed.
std::unique_ptr<Checker> make_tracer(RunState& state, Detail detail,
                                     std::function<void(const std::string&)> print);

}  // namespace weft::soak
