#include <fcntl.h>
#include <fmt/core.h>

#include <csignal>
#include <fstream>
#include <iostream>
#include <memory>

#include "cli/command.h"
#include "cli/fabric_option.h"
#include "cli/plan_options.h"
#include "config/units.h"
#include "io/event_loop.h"
#include "lab/testbed/agent/machine_agent.h"
#include "lab/testbed/nodes/launcher.h"
#include "lab/testbed/nodes/supervisor.h"

namespace weft::cli::up_command {
namespace {

constexpr Duration kTimeout = 60s;  // Restarts whenever another node comes up.

struct Options {
  std::string directory;
  bool foreground = false;
  PlanOptions plan;
};

// Without options, a fabric that was here before comes back as it was.
Result<Cluster> find_or_create(const Options& options) {
  std::error_code ignored;
  if (std::filesystem::exists(options.directory + "/cluster.toml", ignored)) {
    Result<Cluster> known = Cluster::load(options.directory);
    if (!known) return known;
    if (known->machines().size() > 1) {
      return Error{ErrorCode::kInvalid,
                   fmt::format("the fabric in {} has many machines; run `weft start` on each, or "
                               "give another directory with --fabric",
                               options.directory)};
    }
    if (find_launcher(*known, 0)) return already_running(*known);
    if (!options.plan.any_given()) return known;
  }
  const Result<ClusterPlan> plan = options.plan.plan({});
  if (!plan) return plan.error();
  return Cluster::create(options.directory, *plan);
}

void show_progress(const Cluster& cluster, size_t waiting) {
  const size_t nodes = processes_of(cluster, 0).size();
  if (isatty(STDERR_FILENO)) {
    fmt::print(stderr, "\r\033[K{}",
               waiting > 0 ? fmt::format("{} of {} nodes are up", nodes - waiting, nodes) : "");
  }
  if (waiting > 0) return;
  const Settings& settings = cluster.settings();
  const std::string switches =
      settings.shape.is_hashed()
          ? "an IP network"
          : fmt::format("{} leaves, {} spines", cluster.topology().leaves().size(),
                        cluster.topology().spines().size());
  fmt::print(
      "The fabric in {} is up: {} hosts, {}{}, links {}.\n"
      "Watch it with `weft status` or at http://{}/, and stop it with `weft down`.\n",
      cluster.directory().string(), cluster.topology().hosts().size(), switches,
      settings.shape.planes > 1 ? fmt::format(" in {} planes", settings.shape.planes) : "",
      cluster.plan().network.shaped ? "of " + format_rate(settings.link_rate) : "unshaped",
      cluster.api_address(NodeId::controller()).text());
  std::fflush(stdout);
}

// Follows a launcher's reports until its fabric is up, or it ends, or the user gives up.
Status follow(const Cluster& cluster, const Descriptor& reports) {
  EventLoop loop;
  Status outcome = Error{ErrorCode::kAborted, "interrupted; nothing is left running"};
  const auto finish = [&](Status status) {
    outcome = std::move(status);
    loop.stop();
  };
  const SignalWatch signals(loop, {SIGINT, SIGTERM, SIGHUP}, [&](int) { loop.stop(); });
  Timer timeout(loop, [&] {
    finish(Error{ErrorCode::kTimedOut, fmt::format("the fabric did not come up; see {}/*/log",
                                                   cluster.state_root().string())});
  });
  size_t fewest = SIZE_MAX;
  const Watch watch(loop, reports.get(), [&](uint32_t) {
    size_t waiting = 0;
    if (read(reports.get(), &waiting, sizeof(waiting)) <= 0) {
      return finish(Error{ErrorCode::kUnavailable, "the fabric could not start"});
    }
    if (waiting >= fewest) return;
    fewest = waiting;
    timeout.set(loop.now() + kTimeout);
    show_progress(cluster, waiting);
    if (waiting == 0) finish({});
  });
  loop.run();
  return outcome;
}

Status start_in_background(const Cluster& cluster) {
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) return system_error("cannot make a pipe");
  const Descriptor reports(ends[0]);
  const std::filesystem::path log = cluster.directory() / "launcher.log";
  unlink(log.c_str());
  Result<ChildProcess> launcher = ChildProcess::start(
      {.arguments = {"start", "--fabric", cluster.directory().string(), "--report-to-up"},
       .log = log,
       .inherited = ends[1],
       .outlives_us = true});
  close(ends[1]);
  if (!launcher) return launcher.error();

  Status status = follow(cluster, reports);
  if (status) {
    launcher->abandon();
  } else if (status.error().code == ErrorCode::kUnavailable) {
    std::cerr << std::ifstream(log).rdbuf();
  }
  return status;
}

ExitStatus up(const Options& options) {
  const Result<Cluster> cluster = find_or_create(options);
  if (!cluster) return report(cluster.error());
  const auto progress = [&](size_t waiting, size_t /*nodes*/) {
    show_progress(*cluster, waiting);
    return true;
  };
  const Status status = options.foreground
                            ? supervise(*cluster, 0, progress, testbed::agent_server(*cluster, 0))
                            : start_in_background(*cluster);
  return status ? kSucceeded : report(status.error());
}

Action declare(CLI::App& command) {
  const auto options = std::make_shared<Options>();
  declare_fabric_option(command, options->directory);
  command.add_flag("--foreground", options->foreground,
                   "Stay in the foreground until Ctrl-C stops the fabric");
  options->plan.declare(command);
  return [options] { return up(*options); };
}

const Command command("up", "Start a whole fabric on this machine", declare);

}  // namespace
}  // namespace weft::cli::up_command
