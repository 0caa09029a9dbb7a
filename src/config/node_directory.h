#pragma once

#include "config/cluster.h"

namespace weft {

// Makes the state root if there is none. Refuses one that another user made or can change: that
// user could plant a journal which has the daemon send it any file, such as the key.
Status prepare_state_root(const Cluster& cluster);

// Does that, and then makes the node's directory, closed to other users.
// A host that has been renamed gets the directory that it had under an earlier name.
Status prepare_node_directory(const Cluster& cluster, NodeId node);

// For clients: a daemon that has not restarted since its host was renamed has these under an
// earlier name alone.
std::filesystem::path find_client_socket(const Cluster& cluster, HostId host);
std::filesystem::path find_state_directory(const Cluster& cluster, HostId host);

// The same for the state directory inside it, which may be on a disk of its own that hangs.
Status prepare_state_directory(const Cluster& cluster, NodeId node);

}  // namespace weft
