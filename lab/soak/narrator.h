#pragma once

#include <functional>
#include <string>

#include "lab/soak/checker.h"

namespace weft::soak {

enum class Detail { kEvents, kPackets };

// Tells the story of a run, a line at a time, to someone who is chasing a failure.
std::unique_ptr<Checker> narrate(Scene& scene, Detail detail,
                                 std::function<void(const std::string&)> print);

}  // namespace weft::soak
