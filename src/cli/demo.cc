#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "config/units.h"
#include "lab/scenario/result.h"
#include "lab/testbed/nodes/planning.h"
#include "lab/testbed/run.h"

namespace weft::cli::demo_command {
namespace {

constexpr int kSteps = 8;
constexpr const char* kBrokenLink = "leaf1>spine2";

// A step takes about half a second at best, whatever the machine, and the links are slow enough to
// leave its cores mostly idle.
std::string scenario_for(int cores) {
  const int width = cores >= 24 ? 8 : 4;
  const int megabits = std::clamp(cores * 400 / (width * width), 25, 200);
  return fmt::format(R"(seed = 1

[fabric]
leaves = {0}
spines = {0}
hosts_per_leaf = {0}
link_rate = "{1}Mbps"

[[job]]
name = "train"
kind = "allreduce"
algorithm = "ring"
placement = "striped"
size = "{2}KiB"
steps = {3}

[[fault]]
kind = "blackhole"
link = "{4}"
at = "2800ms"
)",
                     width, megabits, megabits * 32, kSteps, kBrokenLink);
}

std::string describe_step(const ScenarioResult& result, int index) {
  const ScenarioResult& step = result["jobs"][0]["steps"][index];
  if (step["outcome"] == "skipped") return "-";
  const double start = step["start_s"];
  const double seconds = step["seconds"];
  const double broken = result["faults"][0]["at_s"];
  const char* mark = start <= broken && broken < start + seconds ? "  <- breaks" : "";
  if (step["outcome"] != "ok") {
    return fmt::format("{:>7}  failed{}", rounded_seconds(seconds), mark);
  }
  return fmt::format("{:>7}  {:5.2f}x{}", rounded_seconds(seconds),
                     seconds / step["ideal_s"].get<double>(), mark);
}

std::string describe_worst(const ScenarioResult& result) {
  const ScenarioResult& slowdown = result["jobs"][0]["p99_slowdown"];
  if (slowdown.is_null()) return "never finished";
  return fmt::format("{:.2f}x the ideal", slowdown.get<double>());
}

std::string describe_blame(const ScenarioResult& result) {
  const ScenarioResult& fault = result["faults"][0];
  if (fault["detected_s"].is_null()) return "not found";
  return fmt::format("found in {}", rounded_seconds(fault["detected_s"].get<double>() -
                                                    fault["at_s"].get<double>()));
}

void print_side_by_side(const ScenarioResult& ecmp, const ScenarioResult& weft) {
  const auto row = [&](const std::string& title, auto describe) {
    fmt::print("  {:<16}{:<30}{}\n", title, describe(ecmp), describe(weft));
  };
  fmt::print("\n  {:<16}{:<30}{}\n", "", "ECMP (a hash picks the path)", "Weft (hosts pick)");
  for (int step = 0; step < kSteps; ++step) {
    row(fmt::format("step {}", step + 1),
        [&](auto& result) { return describe_step(result, step); });
  }
  row("worst step", describe_worst);
  row(kBrokenLink, describe_blame);
  row("wrong results", [](auto& result) { return result["jobs"][0]["wrong"].dump(); });
  fmt::print(
      "\nEach step is shown against the ideal for the capacity that was left. Every byte of "
      "every\nresult was checked. `weft demo --show` prints the scenario, for `weft run`.\n");
}

ExitStatus demonstrate(Scenario scenario) {
  const Shape& shape = scenario.settings.shape;
  fmt::print(
      "{} hosts, {} leaves and {} spines, each a process, with links of {}.\n"
      "They sum {} on every host {} times. On the way {} starts to drop all\n"
      "that hosts send on it, and no switch reports it.\n",
      shape.hosts(), shape.leaves, shape.spines, format_rate(scenario.settings.link_rate),
      rounded_bytes(static_cast<double>(scenario.jobs[0].size)), kSteps, kBrokenLink);
  if (double load = 0; getloadavg(&load, 1) == 1 && load > usable_cores() / 2.0 + 1) {
    fmt::print("This machine is busy (load {:.1f}), which may slow both far more than any link.\n",
               load);
  }
  std::fflush(stdout);
  std::vector<ScenarioResult> results;
  int status = kSucceeded;
  for (const char* policy : {"ecmp", "weft"}) {
    scenario.settings.policy = policy;
    const Result<Record> record = testbed::run_on_new_fabric(
        scenario, [&](const std::string& line) { fmt::print(stderr, "  {}: {}\n", policy, line); });
    if (!record) return report(record.error());
    results.push_back(make_result(scenario, *record));
    // ECMP's steps are allowed to fail, but a wrong result under either policy is an error.
    if (status != kWrongAnswer) status = exit_status_of(*record);
  }
  print_side_by_side(results[0], results[1]);
  return static_cast<ExitStatus>(status);
}

Action declare(CLI::App& command) {
  auto only_show = std::make_shared<bool>(false);
  command.add_flag("--show", *only_show, "Prints the scenario instead of running it");
  return [only_show] {
    const std::string text = scenario_for(usable_cores());
    if (!*only_show) return demonstrate(*parse_scenario(text, "the demo"));
    fmt::print("{}", text);
    return kSucceeded;
  };
}

const Command kDemo("demo", "Show ECMP beside Weft on a real fabric, and break a link", declare);

}  // namespace
}  // namespace weft::cli::demo_command
