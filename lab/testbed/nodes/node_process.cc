#include "lab/testbed/nodes/node_process.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

#include "controller/controller_process.h"
#include "io/node_log.h"

namespace weft {

Status run_node(const Cluster& cluster, NodeId self) {
  prctl(PR_SET_NAME, ("weft-" + self.name()).c_str());
  std::signal(SIGPIPE, SIG_IGN);

  const NodeLog log(self.name());
  spdlog::info("event=started pid={} address={}", getpid(),
               cluster.management_address(self).text());

  if (self.is_host()) return run_host(cluster, self.index());
  if (self.is_switch()) return run_switch(cluster, self);
  return run_controller(cluster, self);
}

}  // namespace weft
