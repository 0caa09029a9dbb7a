#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/sim_options.h"
#include "lab/scenario/comparison.h"

namespace weft::cli::compare_command {
namespace {

struct CompareOptions {
  SimOptions simulation;
  std::vector<std::string> policies{policy_names().begin(), policy_names().end()};
  int seeds = 3;
};

Result<std::vector<Scenario>> cases_for(const CompareOptions& given) {
  const Result<Scenario> scenario = given.simulation.load();
  if (!scenario) return scenario.error();
  std::vector<Scenario> cases;
  for (auto policy = given.policies.begin(); policy != given.policies.end(); ++policy) {
    if (std::find(given.policies.begin(), policy, *policy) != policy) continue;
    for (int offset = 0; offset < given.seeds; ++offset) {
      const Status status =
          override_scenario(cases.emplace_back(*scenario), *policy, scenario->seed + offset);
      if (!status) return status.error();
    }
  }
  return cases;
}

ExitStatus compare(const CompareOptions& given) {
  const Result<std::vector<Scenario>> cases = cases_for(given);
  if (!cases) return report(cases.error());
  const ScenarioOptions& files = given.simulation.scenario;
  std::vector<ScenarioResult> results;
  int status = kSucceeded;
  for (const Scenario& scenario : *cases) {
    fmt::print(stderr, "{} of {}: {}, seed {}\n", results.size() + 1, cases->size(),
               scenario.settings.policy, scenario.seed);
    const Result<Record> record = given.simulation.simulate(scenario);
    if (!record) return report(record.error());
    status = std::max(status, exit_status_of(*record));
    ScenarioResult& result = results.emplace_back(files.describe(scenario, *record));
    // CPU time and peak memory accumulate over all cases, so they say nothing about this one.
    result.erase("cpu_s");
    result.erase("peak_rss_bytes");
    // The page plots only the first seed.
    if (scenario.seed != cases->front().seed) result.erase("link_load");
  }
  const Status written = files.publish(summarize_comparison(results), results, results);
  return written ? static_cast<ExitStatus>(status) : report(written.error());
}

Action declare(CLI::App& command) {
  auto given = std::make_shared<CompareOptions>();
  given->simulation.declare(command);
  command.remove_option(command.get_option("--policy"));
  command.remove_option(command.get_option("--fabric"));
  command.add_option("--policies", given->policies, "Which to compare, separated by commas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->capture_default_str();
  command
      .add_option("--seeds", given->seeds, "How many seeds, counting up from the file's or --seed")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
  return [given] { return compare(*given); };
}

const Command kCompare("compare", "Simulate a scenario under every policy, and tabulate them",
                       declare, Heap::kLarge);

}  // namespace
}  // namespace weft::cli::compare_command
