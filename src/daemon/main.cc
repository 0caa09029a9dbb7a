#include <csignal>

#include "config/management_socket.h"
#include "config/node_main.h"
#include "daemon/bypass/dpdk_ports.h"
#include "daemon/host_daemon.h"
#include "daemon/native/native_nic.h"
#include "daemon/restore/inventory.h"
#include "daemon/sharing.h"
#include "daemon/udp/udp_nic.h"
#include "daemon/verdict_logger.h"

namespace weft {
namespace {

Result<Nics> open_nics(EventLoop& loop, const Cluster& cluster, NodeId self,
                       const std::shared_ptr<check::ProbeInbox>& probes) {
  if (cluster.plan().network.nic == NicKind::kDpdk) {
    return bypass::open_dpdk_nics(loop, cluster, self);
  }
  if (!cluster.plan().is_native()) return open_udp_nics(loop, cluster, self);
  return as_nics(NativeNic::open(loop, cluster, self, probes));
}

// Under systemd, gives the socket and the received files names that are the same on every host.
Status link_from_runtime_directory(const Cluster& cluster, NodeId self) {
  const char* const directory = getenv("RUNTIME_DIRECTORY");
  if (directory == nullptr) return {};
  const std::filesystem::path state = cluster.state_directory(self);
  for (const auto& target :
       {cluster.client_socket(self.index()), state / kReceivedFolder, state / kTenantsFolder}) {
    const std::filesystem::path link = directory / target.filename();
    unlink(link.c_str());
    if (symlink(target.c_str(), link.c_str()) != 0) {
      return system_error("cannot make " + link.string());
    }
  }
  return {};
}

// Tells the management network's socket of hosts that are added or moved.
class CablingFollower final : public VerdictLogger {
 public:
  explicit CablingFollower(ManagementSocket& socket) : socket_(socket) {}
  void labels_changed(const Labels& labels) override { socket_.follow(labels); }

 private:
  ManagementSocket& socket_;
};

Status run_daemon(const Cluster& cluster, NodeId self) {
  EventLoop loop;
  const SignalWatch signals(loop, {SIGTERM, SIGINT}, [&](int) { loop.stop(); });

  // The ports come first: a second daemon for this host fails here, before it touches any file.
  const auto probes = std::make_shared<check::ProbeInbox>();
  const Result<Nics> nics = open_nics(loop, cluster, self, probes);
  if (!nics) return nics.error();
  const auto responder = check::Responder::open(loop, cluster, self, probes);
  if (!responder) return responder.error();
  HostDaemon* receiver = nullptr;
  const auto management = ManagementSocket::open(
      loop, cluster, self,
      [&](const ControlMessage& message) { receiver->receive_control(message); });
  if (!management) return management.error();
  // Jobs run on beside a failing disk, but a folder that awaits the operator ends the daemon.
  Status outcome;
  Result<HostDisk> disk = open_disk_of(cluster, self, [&](const Error& error) {
    loop.post([&, error] {
      spdlog::error("event=state_directory_unusable error={:?}", error.message);
      if (error.code != ErrorCode::kInvalid) return;
      outcome = error;
      loop.stop();
    });
  });
  if (!disk) return disk.error();

  if (Status linked = link_from_runtime_directory(cluster, self); !linked) return linked;

  CablingFollower observer(**management);
  const auto send_control = [&](const ControlMessage& message) { (*management)->send(message); };
  const auto daemon = HostDaemon::start(
      loop, cluster, self.index(),
      {*nics, *disk->disk, observer, send_control, responder->get(), &disk->joining});
  if (!daemon) return daemon.error();
  receiver = daemon->get();

  InventoryKeeper inventory(loop, cluster.state_directory(self));
  while (!loop.is_stopped()) loop.run_once((*daemon)->poll());
  if (outcome) (*daemon)->prepare_to_end();
  write_last_inventory(cluster.state_directory(self));
  return outcome;
}

}  // namespace
}  // namespace weft

int main(int argc, char** argv) {
  return weft::node_main(argc, argv,
                         {.name = "weftd",
                          .summary = "The daemon of one host of a Weft fabric.",
                          .role = "host",
                          .run = weft::run_daemon,
                          .before_threads = weft::start_processes_for_tenants});
}
