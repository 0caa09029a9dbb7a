#pragma once

#include "config/cluster.h"
#include "lab/scenario/record.h"
#include "lab/scenario/scenario.h"
#include "lab/testbed/step_coordinator.h"

// Runs a scenario on real processes. docs/scenarios.md describes how.
namespace weft::testbed {

// Starts a fabric on this machine, and leaves nothing of it behind unless given a directory in
// which its files and logs are to be `kept`. Ctrl-C makes it fail.
Result<Record> run_on_new_fabric(const Scenario& scenario, const Progress& progress,
                                 const std::filesystem::path& kept = {});

// Waits for at most `timeout` until every machine has started its nodes.
Result<Record> run_on_fabric(const Scenario& scenario, const Cluster& cluster, Duration timeout,
                             const Progress& progress);

}  // namespace weft::testbed
