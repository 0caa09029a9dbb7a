#pragma once

#include <string>
#include <vector>

#include "core/control/step_history.h"

namespace weft {

struct Latecomer {
  HostId host = 0;
  std::string evidence;
};

// Some host always enters a call last. One is named if a job has spent much of its time in calls
// waiting, in the last minute, and mostly for that host. How many calls it was late for says
// little: the first call of a step takes up the wait, and the others then begin together.
std::vector<Latecomer> find_latecomers(const StepHistory& history, Instant now);

}  // namespace weft
