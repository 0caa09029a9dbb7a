#include <fmt/core.h>

#include <csignal>
#include <memory>

#include "cli/command.h"
#include "cli/fabric_option.h"
#include "io/clock.h"
#include "lab/testbed/nodes/launcher.h"

namespace weft::cli::down_command {
namespace {

constexpr Duration kTimeout = 20s;

// The nodes die with their launcher, however it ends.
Status stop(const Cluster& cluster, int machine, pid_t launcher) {
  for (const int signal : {SIGTERM, SIGKILL}) {
    if (kill(launcher, signal) != 0 && errno != ESRCH) {
      return system_error(fmt::format("cannot stop the launcher, process {}", launcher));
    }
    for (const Instant end = clock_now() + kTimeout; clock_now() < end;) {
      if (find_launcher(cluster, machine) != launcher) return {};
      sleep_until(clock_now() + 5ms);
    }
  }
  return Error{ErrorCode::kTimedOut,
               fmt::format("the launcher, process {}, will not end; is its disk stuck?", launcher)};
}

ExitStatus down(const std::string& directory) {
  const Result<Cluster> cluster = Cluster::load(directory);
  if (!cluster) return report(cluster.error());
  size_t nodes = 0;
  for (const int machine : cluster->machines_here()) {
    const std::optional<pid_t> launcher = find_launcher(*cluster, machine);
    if (!launcher) continue;
    const Status stopped = stop(*cluster, machine, *launcher);
    if (!stopped) return report(stopped.error());
    nodes += cluster->machines()[machine].nodes.size();
  }
  fmt::print("{} The nodes' disks and logs remain in {}.\n",
             nodes > 0 ? fmt::format("Stopped {} nodes.", nodes) : "Nothing was running here.",
             cluster->state_root().string());
  return kSucceeded;
}

Action declare(CLI::App& command) {
  const auto directory = std::make_shared<std::string>();
  declare_fabric_option(command, *directory);
  return [directory] { return down(*directory); };
}

const Command command("down", "Stop what runs of a fabric on this machine", declare);

}  // namespace
}  // namespace weft::cli::down_command
