#pragma once

#include "lab/soak/plan_runner.h"

// The soak of the library and of the daemon's sessions. Real clients lend real memory, and talk to
// real sessions through their rings, all on one thread and in simulated time.
namespace weft::soak {

// Has only a fabric and its faults. The work follows from its seed.
Plan draw_plan_for_clients(uint64_t seed);

Outcome run_clients(const Plan& plan, const TraceOptions& trace = {});

// The same with planes, lanes, bursts, faults on any link or switch, and larger groups.
Plan draw_combined_plan_for_clients(uint64_t seed);
Outcome run_combined_clients(const Plan& plan, const TraceOptions& trace = {});

}  // namespace weft::soak
