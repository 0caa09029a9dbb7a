#include <fmt/format.h>

#include <memory>

#include "cli/command.h"
#include "cli/fabric_option.h"
#include "lab/testbed/agent/machine_agent.h"
#include "lab/testbed/nodes/child_process.h"
#include "lab/testbed/nodes/supervisor.h"

namespace weft::cli::start_command {
namespace {

struct Options {
  std::string directory;
  std::optional<int> machine;
  bool reports_to_up = false;
};

Result<int> choose_machine(const Cluster& cluster, std::optional<int> named) {
  const auto machines = std::ssize(cluster.machines());
  if (named && *named >= 0 && *named < machines) return *named;
  if (named) {
    return Error{ErrorCode::kInvalid, fmt::format("there is no machine {}; they run from 0 to {}",
                                                  *named, machines - 1)};
  }
  const std::vector<int> here = cluster.machines_here();
  if (here.size() == 1) return here.front();
  if (here.empty()) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("{}/cluster.toml lists none of this machine's addresses; add it there",
                             cluster.directory().string())};
  }
  return Error{ErrorCode::kInvalid,
               fmt::format("machines {} all have addresses here; choose one with --machine",
                           fmt::join(here, ", "))};
}

ExitStatus start(const Options& options) {
  const Result<Cluster> cluster = Cluster::load(options.directory);
  if (!cluster) return report(cluster.error());
  const Result<int> machine = choose_machine(*cluster, options.machine);
  if (!machine) return report(machine.error());

  bool has_spoken = false;
  const auto progress = [&](size_t waiting, size_t nodes) {
    if (waiting == 0) {
      fmt::print(stderr, "machine {}: all {} nodes are up\n", *machine, nodes);
    } else if (!std::exchange(has_spoken, true)) {
      fmt::print(stderr, "machine {}: {} nodes started, waiting for the rest of the fabric\n",
                 *machine, nodes);
    }
    // If `weft up` was killed while it waited, stop: its user takes the start to have failed.
    return !options.reports_to_up || write(kInheritedDescriptor, &waiting, sizeof(waiting)) > 0;
  };
  const Status status =
      supervise(*cluster, *machine, progress, testbed::agent_server(*cluster, *machine));
  return status ? kSucceeded : report(status.error());
}

Action declare(CLI::App& command) {
  const auto options = std::make_shared<Options>();
  declare_fabric_option(command, options->directory);
  command.add_option(
      "--machine", options->machine,
      "This machine's index in the cluster file, from 0 (default: found by its address)");
  command.add_flag("--report-to-up", options->reports_to_up)->group("");
  return [options] { return start(*options); };
}

const Command command("start", "Run this machine's nodes of a fabric, until it is stopped",
                      declare);

}  // namespace
}  // namespace weft::cli::start_command
