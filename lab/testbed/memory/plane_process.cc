#include <sys/prctl.h>

#include <limits>

#include "config/node_directory.h"
#include "lab/testbed/memory/host_ports.h"
#include "lab/testbed/nodes/node_process.h"
#include "lab/testbed/nodes/testbed_node.h"

namespace weft {

Status run_plane(const Cluster& cluster, NodeId self) {
  const std::vector<NodeId> local = processes_of(cluster, 0);
  const auto tables = SharedTables::attach(Descriptor(kInheritedDescriptor), local.size());
  if (!tables) return tables.error();
  NodeStats& stats =
      (*tables)->stats(static_cast<int>(std::ranges::find(local, self) - local.begin()));
  for (const NodeId node : cluster.settings().shape.switches_of(self)) {
    if (Status made = prepare_node_directory(cluster, node); !made) return made;  // For its tap.
  }
  ask_for_prompt_wakes(cluster, self);

  EventLoop loop;
  const SignalWatch signals(loop, {SIGTERM, SIGINT, kFaultTableSignal}, [&](int signal) {
    if (signal != kFaultTableSignal) loop.stop();
  });
  const auto opened = HostPorts::open(loop, cluster, self.index());
  if (!opened) return opened.error();
  HostPorts& ports = **opened;
  PlaneNetwork network(loop, cluster, self.index(), (*tables)->fault_table(),
                       std::bind_front(&HostPorts::deliver, &ports));
  const auto before_sleep = [&] {
    ports.ask_for_wake_ups();
    if (ports.has_news()) loop.post([] {});
  };
  loop.set_memory_poller({[&] { return ports.has_news(); }, before_sleep});
  // Shaped links keep their own time, so there a late wake costs them nothing.
  if (!cluster.plan().network.shaped) loop.expect_events_until(kNever);

  stats.members_known = std::numeric_limits<int>::max();
  while (!loop.is_stopped()) {
    const uint64_t version = network.update_faults();
    const Instant now = loop.refresh_now();
    const Instant next_frame = ports.collect(network, now);
    network.run_until(now);
    ports.flush();
    if (stats.version_applied != version) {
      stats.measured.take(network.measures(now));
      stats.version_applied = version;
    }
    loop.run_once(std::min(next_frame, network.deadline()));
  }
  return {};
}

}  // namespace weft
