#include "lab/testbed/run.h"

#include <fmt/core.h>

#include "cli/scenario_options.h"
#include "config/units.h"

namespace weft::cli::run_command {
namespace {

struct Options {
  ScenarioOptions scenario;
  std::string fabric;
  std::string kept;
  std::string timeout = "60s";
};

Result<Record> run_where_asked(const Options& options, Scenario& scenario) {
  const auto show = [](const std::string& line) { fmt::print(stderr, "{}\n", line); };
  if (options.fabric.empty()) return testbed::run_on_new_fabric(scenario, show, options.kept);
  const Result<Duration> timeout = parse_duration(options.timeout);
  if (!timeout) return timeout.error();
  const Result<Cluster> cluster = Cluster::load(options.fabric);
  if (!cluster) return cluster.error();
  if (cluster->plan().switches == SwitchKind::kIp) scenario.switches = SwitchKind::kIp;
  // `weft init` fits the payload to the real network. Only a scenario that names one limits it.
  const int asked = scenario.settings.payload_bytes;
  const int fits = cluster->settings().payload_bytes;
  if (fits < asked || (fits > asked && asked == Settings().payload_bytes)) {
    show(fmt::format("this fabric's packets hold {} of data", format_size(fits)));
    scenario.settings.payload_bytes = fits;
  }
  return testbed::run_on_fabric(scenario, *cluster, *timeout, show);
}

ExitStatus execute(const Options& options) {
  Result<Scenario> scenario = options.scenario.load();
  if (!scenario) return report(scenario.error());
  if (scenario->hashing) {
    return report({ErrorCode::kInvalid, "[hashing] describes simulated switches; use `weft sim`"});
  }
  const Result<Record> record = run_where_asked(options, *scenario);
  if (!record) return report(record.error());
  return options.scenario.conclude(*scenario, *record);
}

Action declare(CLI::App& command) {
  auto options = std::make_shared<Options>();
  options->scenario.declare(command);
  command.add_option("--fabric", options->fabric,
                     "Uses the running fabric with this directory, on however many machines, "
                     "instead of starting one here");
  command.add_option("--wait", options->timeout, "How long to wait for that fabric to be up")
      ->capture_default_str();
  command
      .add_option("--keep", options->kept, "Keeps the nodes' logs and disks in this new directory")
      ->check(CLI::NonexistentPath)
      ->excludes("--fabric");
  return [options] { return execute(*options); };
}

const Command kRun("run", "Run a scenario on real processes", declare);

}  // namespace
}  // namespace weft::cli::run_command
