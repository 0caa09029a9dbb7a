#include "cli/sim_options.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <nlohmann/json.hpp>
#include <thread>

#include "config/cluster.h"
#include "config/units.h"

namespace weft::cli {
namespace {

Status apply_setting(const std::string& setting, Scenario& scenario) {
  const size_t equals = setting.find('=');
  double value = 0;
  if (equals == std::string::npos ||
      !CLI::detail::lexical_cast(setting.substr(equals + 1), value)) {
    return Error{ErrorCode::kInvalid, fmt::format("--set {}: write it as NAME=NUMBER", setting)};
  }
  scenario.tuning.emplace_back(setting.substr(0, equals), value);
  return scenario.settings.tuning.set(scenario.tuning.back().first, value);
}

// On a terminal it is one line that keeps changing; in a log, a line now and then.
std::function<void(const sim::Progress&)> progress_printer() {
  return [is_terminal = isatty(STDERR_FILENO) == 1, calls = 0](const sim::Progress& now) mutable {
    if (!is_terminal && ++calls % 30 != 0) return;
    fmt::print(stderr, "{} simulated, {:.1f} million data packets, {} of {} steps{}",
               rounded_seconds(to_seconds(now.simulated)),
               static_cast<double>(now.data_packets) / 1e6, now.steps_ended, now.steps,
               is_terminal ? "\x1b[K\r" : "\n");
  };
}

// The result so far, with the account of each job's latest step alone.
void print_steps(const Scenario& scenario, Record record) {
  for (JobRecord& job : record.jobs) {
    for (size_t step = 0; step + 1 < job.steps.size(); ++step) job.steps[step].calls.clear();
  }
  fmt::print(stderr, "\nSo far:\n{}\n", summarize(make_result(scenario, record)));
}

// The scenario still says what the network really is, so the two must describe the same one.
Result<Settings> settings_of(const std::string& directory, const Settings& scenario) {
  const Result<Cluster> cluster = Cluster::load(directory);
  if (!cluster) return cluster.error();
  const auto describe = [](const Settings& settings) {
    return fmt::format(
        "{} leaves, {} spines, {} hosts a leaf, {} paths, {}, payload {}, buffer {}, policy {}",
        settings.shape.leaves, settings.shape.spines, settings.shape.hosts_per_leaf,
        settings.paths(), format_rate(settings.link_rate), format_size(settings.payload_bytes),
        format_size(settings.buffer_bytes), settings.policy);
  };
  if (describe(cluster->settings()) == describe(scenario)) return cluster->settings();
  return Error{ErrorCode::kInvalid,
               fmt::format("{} has {}, but the scenario has {}; make them agree, or write the "
                           "fabric with `weft init --scenario`",
                           directory, describe(cluster->settings()), describe(scenario))};
}

Result<sim::Options> options_for(const SimOptions& given, const Settings& scenario) {
  const Shape& shape = scenario.shape;
  sim::Options options{.threads = given.threads, .report_progress = progress_printer()};
  if (options.threads == 0) {
    const int cores = static_cast<int>(std::thread::hardware_concurrency());
    options.threads = std::clamp(cores, 1, std::min(shape.leaves, shape.hosts() / 8 + 1));
  }
  if (given.real_payloads) options.payloads = sim::Payloads::kReal;
  if (!given.fabric.empty()) {
    const Result<Settings> settings = settings_of(given.fabric, scenario);
    if (!settings) return settings.error();
    options.settings = *settings;
  }
  if (!given.until.empty()) {
    const Result<Duration> limit = parse_duration(given.until);
    if (!limit) return limit.error();
    options.time_limit = *limit;
  }
  return options;
}

}  // namespace

void SimOptions::declare(CLI::App& command) {
  scenario.declare(command);
  command.add_option("--threads", threads, "How many threads; the result is the same")
      ->check(CLI::Range(1, 1024));
  command.add_flag("--real-payloads", real_payloads,
                   "Carry real bytes through the real codec, and check every one");
  command.add_option("--until", until, "Stop at this simulated time, such as 5ms");
  command.add_option("--set", settings, "Override a key of the scenario's [tuning] table")
      ->type_name("NAME=NUMBER")
      ->allow_extra_args(false);
  command
      .add_option("--fabric", fabric,
                  "Give the nodes exactly the settings that `weft init` wrote in this directory")
      ->excludes("--set");
}

Result<Scenario> SimOptions::load() const {
  Result<Scenario> loaded = scenario.load();
  if (!loaded) return loaded;
  for (const std::string& setting : settings) {
    if (const Status set = apply_setting(setting, *loaded); !set) return set.error();
  }
  return loaded;
}

Result<Record> SimOptions::simulate(const Scenario& loaded) const {
  Result<sim::Options> options = options_for(*this, loaded.settings);
  if (!options) return options.error();
  options->report_steps = [&loaded](const Record& record) { print_steps(loaded, record); };
  sim::Simulation simulation(loaded, *options);
  Result<Record> record = simulation.run();
  if (isatty(STDERR_FILENO) == 1) fmt::print(stderr, "\x1b[K");
  for (const std::string& flaw : simulation.flaws()) fmt::print(stderr, "wrong: {}\n", flaw);
  return record;
}

}  // namespace weft::cli
