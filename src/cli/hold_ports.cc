#include <fmt/format.h>

#include <csignal>
#include <memory>

#include "cli/command.h"
#include "cli/fabric_option.h"
#include "config/port_holder.h"
#include "core/base/invalid.h"

namespace weft::cli::hold_ports_command {
namespace {

Status hold_ports(const std::string& directory) {
  const Result<Cluster> cluster = Cluster::load(directory);
  if (!cluster) return cluster.error();
  const std::vector<int> machines = cluster->machines_here();
  if (machines.empty() && cluster->plan().is_shared) {
    return invalid("{} puts no node at an address of this machine", directory);
  }
  EventLoop loop;
  const SignalWatch signals(loop, {SIGTERM, SIGINT}, [&](int) { loop.stop(); });
  PortHolder holder(loop, *cluster, machines);
  if (!holder.has_ports()) {
    fmt::print("The fabric is not shared and has no controller here, so no port is held.\n");
    return {};
  }
  fmt::print("Holding the ports of this machine's nodes.\n");
  std::fflush(stdout);
  loop.run();
  return {};
}

Action declare(CLI::App& command) {
  const auto directory = std::make_shared<std::string>();
  declare_fabric_option(command, *directory);
  command.footer("Run it as the nodes' user, and leave it running. The service does so.");
  return [directory] {
    const Status status = hold_ports(*directory);
    return status ? kSucceeded : report(status.error());
  };
}

const Command command("hold-ports", "Keep other users from the ports of this machine's nodes",
                      declare);

}  // namespace
}  // namespace weft::cli::hold_ports_command
