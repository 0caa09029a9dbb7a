#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <string>

#include "lab/scenario/result.h"
#include "lab/sim/simulation.h"

namespace weft::sim {

inline constexpr char kSixteenHosts[] =
    "fabric = {leaves = 4, spines = 4, hosts_per_leaf = 4, link_rate = '400Gbps'}\n";

// Every hop crosses the spines, and each step takes about 0.7 ms at 400 Gb/s.
inline std::string ring_job(int steps = 1) {
  return fmt::format(
      "job = [{{name = 'train', kind = 'allreduce', algorithm = 'ring', placement = 'striped', "
      "size = '16MiB', steps = {}}}]\n",
      steps);
}

// The result of a scenario, without the figures that are about this machine.
inline ScenarioResult simulate(const std::string& text, Options options = {}) {
  const Result<Scenario> scenario = parse_scenario(text, "test");
  if (!scenario) throw std::invalid_argument(scenario.error().message);
  options.time_limit = std::min<Duration>(options.time_limit, 60s);
  Simulation simulation(*scenario, std::move(options));
  const Result<Record> record = simulation.run();
  if (!record) throw std::runtime_error(record.error().message);
  EXPECT_THAT(simulation.flaws(), testing::IsEmpty());
  ScenarioResult result = make_result(*scenario, *record);
  for (const char* key : {"wall_s", "cpu_s", "peak_rss_bytes"}) result.erase(key);
  return result;
}

inline void expect_every_step_ok(const ScenarioResult& result) {
  for (const auto& job : result["jobs"]) {
    EXPECT_EQ(job["wrong"], 0);
    for (const auto& step : job["steps"]) EXPECT_EQ(step["outcome"], "ok") << step;
  }
}

inline double slowdown_of(const ScenarioResult& result, int job = 0) {
  expect_every_step_ok(result);
  return result["jobs"][job]["p99_slowdown"];
}

// A named piece of a scenario, for parameterised tests.
struct Case {
  std::string name;
  std::string keys;

  friend void PrintTo(const Case& which, std::ostream* stream) { *stream << which.name; }
};

}  // namespace weft::sim
