#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/node/host.h"
#include "daemon/clients/client_server.h"
#include "daemon/success_file.h"
#include "io/disk/directory_disk.h"
#include "lab/testbed/nodes/chassis.h"
#include "lab/testbed/nodes/node_process.h"
#include "lab/testbed/nodes/replay_limit.h"

namespace weft {
namespace {

constexpr Port kCable = 0;
constexpr int kMostPacketsPerWake = 60;  // Then it looks for notices again.

constexpr Duration kLeastCatchUp = 100us;  // Enough for an answer to leave in the same wake.

class HostProcess {
 public:
  HostProcess(Chassis& chassis, const Cluster& cluster, HostId self, Disk& disk)
      : chassis_(chassis),
        loop_(chassis.loop),
        ports_(*chassis.ports),
        settings_(cluster.settings()),
        is_fast_(lateness_on_fast_links(cluster.plan()).has_value()),
        longest_catch_up_(
            lateness_on_fast_links(cluster.plan()).value_or(settings_.stall_allowance)),
        host_(settings_, self, fresh_seed(), *chassis.instruments, disk, loop_.refresh_now()) {}

  Status listen_for_clients(HostId self, const std::filesystem::path& socket) {
    auto server = clients::ClientServer::start(loop_, {host_, settings_, self}, socket);
    if (!server) return server.error();
    clients_ = std::move(*server);
    host_.set_rank_directory(&clients_->groups());
    return {};
  }

  // Without the file a peer may time out after a restart. That is no reason not to start.
  void keep_successes_in(const std::filesystem::path& path) {
    const Result<std::span<uint64_t>> words = map_success_file(path);
    if (!words) return spdlog::warn("event=no_success_log error=\"{}\"", words.error().message);
    host_.keep_successes_in(SuccessLog(*words));
  }

  void run() {
    do {
      chassis_.instruments->obey();
      chassis_.exchange_control(host_);
      const Instant roused_at = receive();
      if (host_.deadline() <= loop_.refresh_now()) host_.expire(loop_.now());
      transmit(std::max(roused_at, clients_->last_served()));
      clients_->deliver_completions(loop_.now());
      chassis_.exchange_control(host_);
      chassis_.instruments->publish(host_.is_ready() ? host_.members() : 0, host_.counters(),
                                    loop_.now());
    } while (chassis_.wait(deadline()));
  }

 private:
  // Empties the socket, so that no packet is sent in ignorance of a notice that lies there, and no
  // timer fires for want of an acknowledgement that does. Returns when the last packet crossed the
  // link, or the present if none came.
  Instant receive() {
    Instant latest = loop_.now();
    ports_.expect(kCable);
    for (int reads = 0; reads < ports_.reads_per_wake() && ports_.receive(arrivals_); ++reads) {
      for (const Arrival& arrival : arrivals_)
        host_.receive(arrival.packet, loop_.now(), arrival.time);
      if (!arrivals_.empty()) latest = arrivals_.back().time;
      arrivals_.clear();
    }
    return latest;
  }

  // While the host has more to send its link runs back to back, though the process wakes late.
  // An idle link starts from `roused_at`, when a host that never slept would have had a packet.
  void transmit(Instant roused_at) {
    const Instant now = loop_.now();
    backlogged_since_ = std::max(std::min(backlogged_since_, roused_at), now - longest_catch_up_);
    // After a long pause the leaf no longer waits for this host's past.
    if (is_fast_ && now - sent_data_at_ > ReplayLimit::kMemory) {
      backlogged_since_ = std::max(backlogged_since_, now - kLeastCatchUp);
    }
    for (int count = 0; count < kMostPacketsPerWake && next_start() <= now; ++count) {
      const std::optional<Packet> packet = host_.transmit(now, next_start());
      if (packet) {
        if (!packet->is_urgent()) sent_data_at_ = now;
        ports_.send(kCable, *packet, next_start());
      } else {
        backlogged_since_ = kNever;
      }
    }
    ports_.flush();
  }

  Instant next_start() const { return ports_.next_start(kCable, backlogged_since_); }
  Instant deadline() const { return std::min(host_.deadline(), next_start()); }

  Chassis& chassis_;
  EventLoop& loop_;
  Ports& ports_;
  const Settings& settings_;
  bool is_fast_;
  Duration longest_catch_up_;
  Host host_;
  std::unique_ptr<clients::ClientServer> clients_;
  std::vector<Arrival> arrivals_;
  Instant backlogged_since_ = kNever;
  Instant sent_data_at_;
};

}  // namespace

Status run_host(const Cluster& cluster, HostId self) {
  const Result<std::unique_ptr<Chassis>> chassis = Chassis::open(cluster, NodeId::host(self));
  if (!chassis) return chassis.error();
  const auto disk = open_directory_disk(cluster.state_directory(NodeId::host(self)));
  if (!disk) return disk.error();
  HostProcess process(**chassis, cluster, self, **disk);
  process.keep_successes_in(cluster.client_socket(self).replace_filename("successes"));
  const Status listening = process.listen_for_clients(self, cluster.client_socket(self));
  if (listening) process.run();
  return listening;
}

}  // namespace weft
