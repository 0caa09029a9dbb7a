#include <fmt/core.h>

#include <memory>

#include "cli/command.h"
#include "cli/fabric_option.h"
#include "cli/plan_options.h"
#include "config/units.h"

namespace weft::cli::init_command {
namespace {

struct Options {
  std::string directory;
  std::vector<std::string> machines;
  bool force = false;
  PlanOptions plan;
};

void print_ip_steps(const Cluster& cluster) {
  int first = INT_MAX;
  int last = 0;
  for (const Machine& machine : cluster.machines()) {
    first = std::min(first, machine.address.port());
    last =
        std::max(last, machine.address.port() + machine.ports_needed(cluster.settings().shape) - 1);
  }
  fmt::print(
      "Wrote {0}: {1} hosts on {2} machines, {3} of data in a packet.\n"
      "Let ports {4} to {5} through between them, in UDP and TCP. Copy that directory to every\n"
      "machine, and run on each, in any order:\n"
      "  weft start --fabric {0}\n"
      "Then run `weft check --fabric {0}`.\n",
      cluster.directory().string(), cluster.topology().hosts().size(), cluster.machines().size(),
      format_size(cluster.settings().payload_bytes), first, last);
}

ExitStatus init(const Options& options) {
  std::error_code ignored;
  if (!options.force && std::filesystem::exists(options.directory + "/cluster.toml", ignored)) {
    return report({ErrorCode::kInvalid,
                   fmt::format("{} already holds a fabric; choose another directory with --fabric, "
                               "or replace it and its key with --force",
                               options.directory)});
  }
  const Result<ClusterPlan> plan = options.plan.plan(options.machines);
  if (!plan) return report(plan.error());
  const Result<Cluster> cluster = Cluster::create(options.directory, *plan);
  if (!cluster) return report(cluster.error());

  const Settings& settings = cluster->settings();
  if (plan->switches == SwitchKind::kIp) {
    print_ip_steps(*cluster);
    return kSucceeded;
  }
  if (plan->switches == SwitchKind::kExternal) {
    fmt::print(
        "Wrote {0}: {1} hosts on {2} machines, {3} of data in a packet.\n"
        "Configure each switch with what `weft export` prints. Copy that directory to every\n"
        "machine, and run on each:\n"
        "  sudo weft setup --fabric {0} --interface {4}\n"
        "  weftd --fabric {0}\n"
        "Run weft-controller on the last that you named, and then `weft check --fabric {0}`.\n",
        cluster->directory().string(), cluster->topology().hosts().size(),
        cluster->machines().size(), format_size(settings.payload_bytes),
        settings.shape.planes > 1 ? "NAME,NAME,...  (one for each plane, in order)" : "NAME");
    if (plan->network.mtu == 0 && settings.payload_bytes == Settings().payload_bytes) {
      fmt::print("If the network can carry jumbo frames, --mtu 9000 makes hosts faster.\n");
    }
    return kSucceeded;
  }
  fmt::print(
      "Wrote {0}: {1} hosts and {2} switches on {3} machines, {4} of data in a packet.\n"
      "Copy that directory to every machine, and run on each, in any order:\n"
      "  weft start --fabric {0}\n",
      cluster->directory().string(), cluster->topology().hosts().size(),
      cluster->topology().switches().size(), cluster->machines().size(),
      format_size(settings.payload_bytes));
  return kSucceeded;
}

Action declare(CLI::App& command) {
  const auto options = std::make_shared<Options>();
  declare_fabric_option(command, options->directory);
  command
      .add_option("machines", options->machines,
                  "Names or addresses, each with an optional :PORT and, on an IP network, @RACK. "
                  "With external switches and "
                  "--cabling, only the controllers'")
      ->delimiter(',')
      ->required();
  command.add_flag("--force", options->force, "Replace an existing fabric");
  options->plan.declare(command);
  return [options] { return init(*options); };
}

const Command command("init", "Write the cluster file and keys of a fabric on many machines",
                      declare);

}  // namespace
}  // namespace weft::cli::init_command
