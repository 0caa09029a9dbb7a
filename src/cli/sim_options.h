#pragma once

#include <string>
#include <vector>

#include "cli/scenario_options.h"
#include "lab/sim/simulation.h"

namespace weft::cli {

// What `weft sim` and `weft compare` have in common.
struct SimOptions {
  ScenarioOptions scenario;
  int threads = 0;

  // Also checks the arithmetic and the codec, which checking without bytes never runs. What it
  // costs in time was not measured. Off, since the full-size step has 6 TB of tensors. Turn it on
  // for a small scenario after a change to either. See journal/checking-without-payloads.md.
  bool real_payloads = false;

  std::string until;
  std::string fabric;  // If not empty, the nodes take their settings from this directory.
  std::vector<std::string> settings;

  void declare(CLI::App& command);

  // With --set applied.
  Result<Scenario> load() const;

  // Shows its progress, and whatever was wrong, on the standard error.
  Result<Record> simulate(const Scenario& loaded) const;
};

}  // namespace weft::cli
