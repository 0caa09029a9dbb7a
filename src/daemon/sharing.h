#pragma once

#include <future>
#include <memory>

#include "config/cluster.h"
#include "core/base/disk.h"
#include "daemon/joining.h"

namespace weft {

struct HostDisk {
  std::unique_ptr<Disk> disk;

  // The disk may wait for this: see AwaitFabric. It goes first, which ends that wait.
  Joining joining;

  std::future<Status> claim;  // Whether the directory is this fabric's.
};

// Prepares and opens a host's state directory, without waiting long for it. On a shared fabric,
// tenants can then reach their own received files, and not the operator's or anybody's transfers.
// If the directory cannot be used, the disk's thread calls `on_refusal`, however late that shows.
Result<HostDisk> open_disk_of(const Cluster& cluster, NodeId host,
                              const std::function<void(const Error&)>& on_refusal = {});

// Of the config in a state directory: see ReadOwner.
uint64_t read_hosts_fabric_id(const std::filesystem::path& state);

// Lets tenants pass through a host's directory, to its socket and their files.
Status open_to_tenants(const Cluster& cluster, NodeId host);

// Before the process has threads: see clients/closer_process.h and clients/lasting_watches.h.
void start_processes_for_tenants(const Cluster& cluster, NodeId host);

}  // namespace weft
