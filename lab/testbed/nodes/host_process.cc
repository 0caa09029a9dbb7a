#include "daemon/bypass/dpdk_ports.h"
#include "daemon/host_daemon.h"
#include "daemon/restore/inventory.h"
#include "daemon/sharing.h"
#include "lab/testbed/kernel/kernel_fabric.h"
#include "lab/testbed/nodes/bulk_tick.h"
#include "lab/testbed/nodes/metered_nic.h"
#include "lab/testbed/nodes/node_process.h"
#include "lab/testbed/nodes/power_cut/power_cut.h"
#include "lab/testbed/nodes/shaped_nic.h"
#include "lab/testbed/nodes/testbed_node.h"

namespace weft {
namespace {

// Opens a host's NICs, a set for each lane that has sockets of its own.
class NicOpener {
 public:
  NicOpener(TestbedNode& node, const Cluster& cluster, NodeId self)
      : node_(node), cluster_(cluster), self_(self) {}

  // Lane 0 must come first.
  Result<Nics> open(EventLoop& loop, int lane) {
    Nics nics;
    if (!cluster_.plan().is_native()) {
      for (Port port = 0; port < node_.ports().count(); ++port) {
        nics.push_back(std::make_unique<ShapedNic>(loop, node_.ports(), port, cluster_.plan()));
      }
      return nics;
    }
    const Status status = in_own_namespace([&]() -> Status {
      if (cluster_.plan().network.nic == NicKind::kDpdk) {
        Result<Nics> bypassing = bypass::open_dpdk_nics(loop, cluster_, self_);
        if (!bypassing) return bypassing.error();
        nics = std::move(*bypassing);
        return open_responder(loop);
      }
      Result<NativeNic::Set> natives = lane == 0 ? NativeNic::open(loop, cluster_, self_, probes_)
                                                 : first_->open_lane(loop, cluster_, lane);
      if (!natives) return natives.error();
      if (lane == 0) {
        first_ = natives->front().get();
        if (Status opened = open_responder(loop); !opened) return opened;
      }
      for (auto& native : *natives) {
        nics.push_back(
            std::make_unique<MeteredNic>(std::move(native), std::bind_front(&NicOpener::open, this),
                                         node_.ports(), meters_, cluster_.plan().network.tick));
      }
      return {};
    });
    if (!status) return status.error();
    return nics;
  }

  check::Responder* responder() const { return responder_.get(); }  // If the NIC is a real one.
  std::mutex& meters() { return meters_; }

 private:
  Status open_responder(EventLoop& loop) {
    auto responder = check::Responder::open(loop, cluster_, self_, probes_);
    if (!responder) return responder.error();
    responder_ = std::move(*responder);
    return {};
  }

  // Only the NIC is in the host's namespace. The management network is the machine's loopback.
  Status in_own_namespace(const std::function<Status()>& action) const {
    if (cluster_.plan().switches != SwitchKind::kKernel) return action();
    const auto own = NetworkNamespace::open(KernelFabric::namespace_path(cluster_, self_));
    return own ? own->enter(action) : own.error();
  }

  TestbedNode& node_;
  const Cluster& cluster_;
  NodeId self_;
  const NativeNic* first_ = nullptr;
  std::shared_ptr<check::ProbeInbox> probes_ = std::make_shared<check::ProbeInbox>();
  std::unique_ptr<check::Responder> responder_;
  std::mutex meters_;
};

int hosts_missing_from(const PathSet& in_force, const Topology& planned) {
  return static_cast<int>(std::ranges::count_if(planned.hosts(), [&](NodeId host) {
    const auto label = in_force.labels.find(host);
    const HostKey key = label == in_force.labels.end() ? host.index() : label->second.key();
    const bool is_known =
        label != in_force.labels.end() || in_force.leaf_of[host.index()] != kNoLeaf;
    return !is_known || key != planned.label_of(host).key();
  }));
}

// As in `weftd`, jobs run on beside a failing disk, but a folder that awaits the operator ends the
// daemon. A disk that waits for the rest of the fabric must not hold that up.
Status follow_claim(HostDisk& state, TestbedNode& node, Instant& deadline) {
  constexpr Duration kBetweenLooks = 20ms;
  if (!state.claim.valid()) return {};
  if (state.claim.wait_for(0s) == std::future_status::ready) {
    Status claimed = state.claim.get();
    if (!claimed && claimed.error().code == ErrorCode::kInvalid) return claimed;
  } else if (!state.joining.is_awaited()) {
    deadline = std::min(deadline, node.loop().now() + kBetweenLooks);
    return {};
  }
  node.note_disk_judged();
  return {};
}

}  // namespace

// The same daemon as in `weftd`, given the testbed's devices.
Status run_host(const Cluster& cluster, NodeId self) {
  const Result<std::unique_ptr<TestbedNode>> opened = TestbedNode::open(cluster, self);
  if (!opened) return opened.error();
  TestbedNode& node = **opened;
  Result<HostDisk> state = open_disk_of(cluster, self);
  if (!state) return state.error();
  state->disk = with_power_cuts(std::move(state->disk), cluster.state_directory(self));

  NicOpener nics(node, cluster, self);
  const Result<Nics> first_lane = nics.open(node.loop(), 0);
  if (!first_lane) return first_lane.error();
  const auto send_control = [&](const ControlMessage& message) { node.send_control(message); };
  const auto started = HostDaemon::start(node.loop(), cluster, self.index(),
                                         {*first_lane, *state->disk, node.recorder(), send_control,
                                          nics.responder(), &state->joining});
  if (!started) return started.error();
  HostDaemon& daemon = **started;
  const Host& host = daemon.host();
  InventoryKeeper inventory(node.loop(), cluster.state_directory(self));

  BulkTick bulk_tick(cluster.plan());
  Instant deadline;
  uint64_t version_seen = 0;
  uint64_t faults_seen = 0;
  do {
    std::unique_lock meters(nics.meters());
    node.update_faults();
    meters.unlock();
    while (const auto message = node.take_control()) daemon.receive_control(*message);
    deadline = daemon.poll();
    if (Status claimed = follow_claim(*state, node, deadline); !claimed) return claimed;
    // DPDK's NICs have no meters, which would slow them, so they are asked when the launcher asks.
    if (cluster.plan().network.nic == NicKind::kDpdk &&
        std::exchange(faults_seen, node.fault_version()) != node.fault_version()) {
      node.ports().set_native_discards(0, 0, daemon.count_discards());
    }
    meters.lock();
    if (host.is_ready() && host.path_set().version != version_seen) {
      version_seen = host.path_set().version;
      node.note_hosts(digest_of_hosts(host.path_set().labels),
                      hosts_missing_from(host.path_set(), cluster.topology()));
    }
    const TransportCounters counters = host.counters();
    node.publish(host.is_ready() ? host.members() : 0, counters);
    node.wake_limiter().set_tick(
        bulk_tick.at(node.loop().now(), counters.bytes_sent, daemon.operations_under_way()));
  } while (node.wait(deadline));
  daemon.prepare_to_end();
  write_last_inventory(cluster.state_directory(self));
  return {};
}

}  // namespace weft
