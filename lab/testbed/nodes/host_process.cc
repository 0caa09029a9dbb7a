#include "daemon/host_daemon.h"
#include "io/disk/directory_disk.h"
#include "lab/testbed/kernel/kernel_fabric.h"
#include "lab/testbed/nodes/metered_nic.h"
#include "lab/testbed/nodes/node_process.h"
#include "lab/testbed/nodes/power_cut/power_cut.h"
#include "lab/testbed/nodes/shaped_nic.h"
#include "lab/testbed/nodes/testbed_node.h"

namespace weft {
namespace {

// Also opens the responder, if the NIC is a real one.
Result<std::unique_ptr<Nic>> open_nic(TestbedNode& node, const Cluster& cluster, NodeId self,
                                      std::unique_ptr<check::Responder>& responder) {
  std::unique_ptr<Nic> nic;
  if (!cluster.plan().is_native()) {
    nic = std::make_unique<ShapedNic>(node.loop(), node.ports(), cluster.plan());
    return nic;
  }
  const auto open_native = [&]() -> Status {
    Result<std::unique_ptr<NativeNic>> native = NativeNic::open(node.loop(), cluster, self);
    if (!native) return native.error();
    nic = std::make_unique<MeteredNic>(std::move(*native), node.ports());
    auto opened = check::Responder::open(node.loop(), cluster, self);
    if (!opened) return opened.error();
    responder = std::move(*opened);
    return {};
  };
  Status status;
  if (cluster.plan().switches == SwitchKind::kKernel) {
    // Only the NIC is in the host's namespace. The management network is the machine's loopback.
    const auto own = NetworkNamespace::open(KernelFabric::namespace_path(cluster, self));
    status = own ? own->enter(open_native) : own.error();
  } else {
    status = open_native();
  }
  if (!status) return status.error();
  return nic;
}

}  // namespace

// The same daemon as in `weftd`, given the testbed's devices.
Status run_host(const Cluster& cluster, NodeId self) {
  const Result<std::unique_ptr<TestbedNode>> opened = TestbedNode::open(cluster, self);
  if (!opened) return opened.error();
  TestbedNode& node = **opened;
  Result<std::unique_ptr<Disk>> real_disk = open_directory_disk(cluster.state_directory(self));
  if (!real_disk) return real_disk.error();
  const std::unique_ptr<Disk> disk =
      with_power_cuts(std::move(*real_disk), cluster.state_directory(self));

  std::unique_ptr<check::Responder> responder;
  const Result<std::unique_ptr<Nic>> nic = open_nic(node, cluster, self, responder);
  if (!nic) return nic.error();
  const auto send_control = [&](const ControlMessage& message) { node.send_control(message); };
  const auto started =
      HostDaemon::start(node.loop(), cluster, self.index(),
                        {**nic, *disk, node.recorder(), send_control, responder.get()});
  if (!started) return started.error();
  HostDaemon& daemon = **started;
  const Host& host = daemon.host();

  Instant deadline;
  do {
    node.update_faults();
    while (const auto message = node.take_control()) daemon.receive_control(*message);
    deadline = daemon.poll();
    node.publish(host.is_ready() ? host.members() : 0, host.counters());
  } while (node.wait(deadline));
  return {};
}

}  // namespace weft
