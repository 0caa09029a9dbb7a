#pragma once

#include <optional>
#include <span>
#include <string>

#include "lab/sim/task.h"

namespace weft::soak {

// What is wrong with one rank's output of a task with inexact data, by the rules in docs/soak.md.
// The reference is summed in long double or in 128 bits.
std::optional<std::string> find_inaccuracy(const sim::Task& task, int rank,
                                           std::span<const std::byte> output);

}  // namespace weft::soak
