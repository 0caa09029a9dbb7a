#pragma once

#include "lab/soak/plan_runner.h"

// The soak of jobs that go on without lost hosts and take them back. Like that of clients, it runs
// the library itself and the daemon's sessions.
namespace weft::soak {

// Has only a fabric, and the faults that cost no host its place. The rest follows from its seed.
Plan draw_elastic_plan(uint64_t seed);

Outcome run_elastic(const Plan& plan, const TraceOptions& trace = {});

}  // namespace weft::soak
