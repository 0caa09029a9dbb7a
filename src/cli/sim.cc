#include "cli/sim_options.h"

namespace weft::cli::sim_command {
namespace {

ExitStatus simulate(const SimOptions& given) {
  const Result<Scenario> scenario = given.load();
  if (!scenario) return report(scenario.error());
  const Result<Record> record = given.simulate(*scenario);
  if (!record) return report(record.error());
  return given.scenario.conclude(*scenario, *record);
}

Action declare(CLI::App& command) {
  auto given = std::make_shared<SimOptions>();
  given->declare(command);
  return [given] { return simulate(*given); };
}

const Command kSim("sim", "Run a scenario in simulated time", declare, Heap::kLarge);

}  // namespace
}  // namespace weft::cli::sim_command
