#include <fmt/core.h>

#include <memory>

#include "cli/command.h"
#include "cli/fabric_option.h"
#include "config/disk_claim.h"

namespace weft::cli {
namespace {

ExitStatus adopt(const std::string& directory) {
  const Result<Cluster> cluster = Cluster::load(directory);
  if (!cluster) return report(cluster.error());
  const Result<std::vector<std::filesystem::path>> folders = adopt_unmarked_records(*cluster);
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
  command.footer(
      "Run it once on each machine when you upgrade a fabric. Its nodes then obey the drains, and\n"
      "believe the deliveries, that they find there. Never run it for a new fabric on old disks.");
  return [directory] { return adopt(*directory); };
}

const Command command("adopt", "Say that an earlier release's records here are this fabric's",
                      declare);

}  // namespace
}  // namespace weft::cli
