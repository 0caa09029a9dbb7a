// Scenario files, and what is worked out from those that are accepted.
#include "core/base/check.h"
#include "input.h"
#include "lab/scenario/ideal.h"

namespace weft {

void fuzz(Input input) {
  const std::string_view text = input.text();
  std::ignore = parse_fault(text, Shape{4, 4, 4});
  const Result<Scenario> scenario = parse_scenario(text, "fuzzed.toml");
  if (!scenario || scenario->settings.shape.hosts() > 64 || scenario->settings.shape.spines > 64) {
    return;
  }
  WEFT_CHECK(scenario->settings.base_round_trip() > 0s);
  const Ideal ideal(*scenario);
  for (int job = 0; job < std::ssize(scenario->jobs); ++job) {
    if (scenario->jobs[job].count > 1000) continue;
    const Workload workload(*scenario, job);
    WEFT_CHECK(ideal.seconds(ideal.loads(workload, 0), workload.largest_lateness(0)) >= 0);
  }
}

}  // namespace weft
