#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "lab/soak/checker.h"
#include "lab/soak/tracer.h"

namespace weft::soak {

struct Outcome {
  std::optional<Violation> violation;
  uint64_t tasks_succeeded = 0;  // Each host's part counts as one.
  uint64_t tasks_failed = 0;     // Explicitly, and for an allowed reason.
  uint64_t data_packets = 0;
  uint64_t replays = 0;
  uint64_t changes_of_plan = 0;
  uint64_t sliced_parts = 0;  // Of calls whose plans grow, and how many of them a daemon resumed.
  uint64_t sliced_parts_resumed = 0;
  Duration ended_at{};
};

struct TraceOptions {
  Detail detail = Detail::kEvents;
  std::function<void(const std::string&)> print;  // If empty, there is no trace.
};

// Runs a plan in simulated time, with real payloads and the real codec, under all the checkers. It
// stops at the first broken promise. The plan decides all of the outcome.
Outcome run_plan(const Plan& plan, const TraceOptions& trace = {});

}  // namespace weft::soak
