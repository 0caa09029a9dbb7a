#include "lab/testbed/nodes/node_process.h"

#include <sys/prctl.h>

#include "config/node_main.h"
#include "controller/controller_process.h"
#include "daemon/sharing.h"

namespace weft {

Status run_node(const Cluster& cluster, NodeId self) {
  prctl(PR_SET_NAME, ("weft-" + self.name()).c_str());
  if (self.is_controller()) return run_as_node(cluster, self, run_controller);
  if (self.is_plane()) return run_as_node(cluster, self, run_plane);
  if (self.is_host()) start_processes_for_tenants(cluster, self);
  return run_as_node(cluster, self, self.is_host() ? run_host : run_switch);
}

}  // namespace weft
