#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "cli/command.h"
#include "lab/scenario/result.h"

namespace weft::cli {

// What `weft sim` and `weft run` have in common: SCENARIO, --policy, --seed, --json and --html.
struct ScenarioOptions {
  std::string path;
  std::optional<std::string> policy;
  std::optional<uint64_t> seed;
  std::string json_path;
  std::string html_path;

  void declare(CLI::App& command);

  // The scenario file's text.
  Result<std::string> read() const;

  // Also makes sure that the result can be written, so that a long run is not wasted.
  Result<Scenario> load() const;

  // With --html, the result also has the links' loads.
  ScenarioResult describe(const Scenario& scenario, const Record& record) const;

  // Prints the summary, and writes `whole` for --json and a page of `results` for --html.
  Status publish(const std::string& summary, const ScenarioResult& whole,
                 std::span<const ScenarioResult> results) const;

  // describe() and publish(), for a single run.
  ExitStatus conclude(const Scenario& scenario, const Record& record) const;
};

}  // namespace weft::cli
