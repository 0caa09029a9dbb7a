#include <fmt/core.h>

#include <memory>

#include "cli/command.h"
#include "cli/fabric_option.h"
#include "config/disk_claim.h"
#include "controller/sqlite_store.h"
#include "daemon/sharing.h"

namespace weft::cli::adopt_command {
namespace {

std::optional<uint64_t> read_owner_in(NodeId node, const std::filesystem::path& state) {
  return node.is_host() ? read_hosts_fabric_id(state) : read_controllers_fabric_id(state);
}

ExitStatus adopt(const std::string& directory, bool are_marked) {
  const Result<Cluster> cluster = Cluster::load(directory);
  if (!cluster) return report(cluster.error());
  const Result<std::vector<std::filesystem::path>> folders =
      adopt_records(*cluster, are_marked, read_owner_in);
  if (!folders) return report(folders.error());
  for (const std::filesystem::path& folder : *folders) {
    fmt::print("The records in {} are this fabric's.\n", folder.string());
  }
  if (folders->empty()) fmt::print("This machine has no records to adopt.\n");
  return kSucceeded;
}

Action declare(CLI::App& command) {
  const auto directory = std::make_shared<std::string>();
  declare_fabric_option(command, *directory);
  const CLI::Option* marked =
      command.add_flag("--marked")
          ->description(
              "Instead, take the records that this machine wrote under a wrong `salt` or `id`");
  command.footer(
      "Run it once on each machine when you upgrade a fabric. Its nodes then obey the drains, and\n"
      "believe the deliveries, that they find there. Never run it for a new fabric on old disks.");
  return [directory, marked] { return adopt(*directory, marked->count() > 0); };
}

const Command command("adopt", "Say that an earlier release's records here are this fabric's",
                      declare);

}  // namespace
}  // namespace weft::cli::adopt_command
