#include <memory>

#include "cli/command.h"
#include "cli/fabric_option.h"
#include "lab/testbed/nodes/launcher.h"
#include "lab/testbed/nodes/node_process.h"

namespace weft::cli::node_command {
namespace {

struct Options {
  std::string directory;
  std::string cabling_directory;
  std::string name;
};

ExitStatus node(const Options& options) {
  const Result<Cluster> cluster = Cluster::load(options.directory, options.cabling_directory);
  if (!cluster) return report(cluster.error());
  const std::optional<NodeId> self = NodeId::parse_numbered(options.name);
  if (!self ||
      !(cluster->contains(*self) || std::ranges::count(processes_of(*cluster, 0), *self) > 0)) {
    return report({ErrorCode::kInvalid, "this fabric has no node called " + options.name});
  }
  const Status status = run_node(*cluster, *self);
  return status ? kSucceeded : report(status.error());
}

Action declare(CLI::App& command) {
  const auto options = std::make_shared<Options>();
  command.group("");  // Left out of the help: only a launcher runs it.
  declare_fabric_option(command, options->directory);
  command.add_option("--cabling-in", options->cabling_directory, "Where its cabling.toml is");
  command.add_option("name", options->name, "Such as host5")->required();
  return [options] { return node(*options); };
}

const Command command("node", "Be one host, switch or controller", declare);

}  // namespace
}  // namespace weft::cli::node_command
