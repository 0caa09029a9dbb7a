#include "daemon/sharing.h"

#include "core/files/receiver_layout.h"
#include "daemon/clients/keeper.h"
#include "io/descriptor.h"

namespace weft {

Status open_to_tenants(const Cluster& cluster, NodeId host) {
  namespace fs = std::filesystem;
  const fs::path state = cluster.state_directory(host);
  constexpr fs::perms kPrivate = fs::perms::owner_all;
  constexpr fs::perms kPassable = kPrivate | fs::perms::group_exec | fs::perms::others_exec;
  // The private folders come first, so that they are never within reach.
  const std::pair<fs::path, fs::perms> folders[] = {{state / kReceivedFolder, kPrivate},
                                                    {state / kTransfersFolder, kPrivate},
                                                    {state / kTenantsFolder, kPassable},
                                                    {state, kPassable},
                                                    {cluster.node_directory(host), kPassable}};
  for (const auto& [folder, mode] : folders) {
    std::error_code error;
    fs::create_directories(folder, error);
    if (!error) fs::permissions(folder, mode, error);
    if (error) {
      return system_error("cannot set the mode of " + folder.string(), ErrorCode::kStorage,
                          error.value());
    }
  }
  return {};
}

void start_keeper_if_shared(const Cluster& cluster) {
  if (cluster.plan().is_shared) clients::start_keeper();
}

}  // namespace weft
