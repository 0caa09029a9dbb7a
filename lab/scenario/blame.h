#pragma once

#include <optional>
#include <string>
#include <vector>

#include "lab/scenario/record.h"
#include "lab/scenario/scenario.h"

namespace weft {

// When any node first marked one of a fault's link directions as failed.
std::optional<Duration> detection_time(const Scenario& scenario, const Fault& fault,
                                       const std::vector<Verdict>& verdicts);

// Every direction ever declared failed. A spine is listed in place of its links if all of them
// were. Among several planes, so is a leaf or a plane in which several hosts, and all that it has,
// have found their cables dead: nobody is left to test its other links. A leaf is listed in
// place of its hosts' cables if most of those were failed at one time.
std::vector<std::string> blamed(const Shape& shape, const std::vector<Verdict>& verdicts);

// Every direction ever called gray or slow, which leaves it in use.
std::vector<std::string> named(const std::vector<Verdict>& verdicts);

}  // namespace weft
