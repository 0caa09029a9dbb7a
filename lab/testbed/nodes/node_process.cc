#include "lab/testbed/nodes/node_process.h"

#include <sys/prctl.h>

#include <algorithm>

#include "config/node_main.h"
#include "controller/controller_process.h"
#include "daemon/sharing.h"
#include "lab/testbed/nodes/shared_tables.h"

namespace weft {
namespace {

Status run_launched_controller(const Cluster& cluster, NodeId self) {
  const std::vector<NodeId> local = processes_of(cluster, cluster.machine_of(self));
  const auto tables = SharedTables::attach(Descriptor(kInheritedDescriptor), local.size());
  if (!tables) return tables.error();
  NodeStats& stats =
      (*tables)->stats(static_cast<int>(std::ranges::find(local, self) - local.begin()));
  return run_watched_controller(cluster, self, [&] { stats.has_judged_disk = true; });
}

}  // namespace

Status run_node(const Cluster& cluster, NodeId self) {
  prctl(PR_SET_NAME, ("weft-" + self.name()).c_str());
  if (self.is_controller()) return run_as_node(cluster, self, run_launched_controller);
  if (self.is_plane()) return run_as_node(cluster, self, run_plane);
  if (self.is_host()) start_processes_for_tenants(cluster, self);
  return run_as_node(cluster, self, self.is_host() ? run_host : run_switch);
}

}  // namespace weft
