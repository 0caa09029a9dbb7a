#include "daemon/host_daemon.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "daemon/success_file.h"

namespace weft {

Result<std::unique_ptr<HostDaemon>> HostDaemon::start(EventLoop& loop, const Cluster& cluster,
                                                      HostId self, Devices devices) {
  std::unique_ptr<HostDaemon> daemon(
      new HostDaemon(loop, cluster.settings(), self, std::move(devices)));
  Host& host = daemon->host_;

  // Without the file a peer may time out after a restart. That is no reason not to start.
  const auto words = map_success_file(cluster.node_directory(NodeId::host(self)) / "successes");
  if (words) {
    host.keep_successes_in(SuccessLog(*words));
  } else {
    spdlog::warn("event=no_success_log error=\"{}\"", words.error().message);
  }

  const auto release_payloads = [&nic = daemon->devices_.nic] { nic.release_payloads(); };
  auto server = clients::ClientServer::start(
      loop, {host, cluster.settings(), self, release_payloads}, cluster.client_socket(self));
  if (!server) return server.error();
  daemon->clients_ = std::move(*server);
  host.set_rank_directory(&daemon->clients_->groups());
  return daemon;
}

HostDaemon::HostDaemon(EventLoop& loop, const Settings& settings, HostId self, Devices devices)
    : loop_(loop),
      devices_(std::move(devices)),
      host_(settings, self, fresh_seed(), devices_.observer, devices_.disk, loop.refresh_now()) {}

Instant HostDaemon::poll() {
  // Receiving comes first, so that no timer fires for want of an acknowledgement that has arrived,
  // and no packet takes a path that a waiting notice says has failed.
  const Instant last_arrival = receive();
  if (host_.deadline() <= loop_.refresh_now()) host_.expire(loop_.now());
  transmit(std::max(last_arrival, clients_->last_served()));
  const Instant next_flush = devices_.nic.flush();
  clients_->deliver_completions(loop_.now());
  while (const auto message = host_.take_control()) devices_.send_control(*message);
  return std::min({host_.deadline(), next_start(), next_flush});
}

void HostDaemon::receive_control(const ControlMessage& message) {
  host_.receive_control(message, loop_.now());
}

// Returns when the last packet arrived, or the present if none did.
Instant HostDaemon::receive() {
  Instant last_arrival = loop_.now();
  devices_.nic.receive([&](const Packet& packet, Instant arrived_at) {
    host_.receive(packet, loop_.now(), arrived_at);
    last_arrival = arrived_at;
  });
  return last_arrival;
}

// The host is asked for a packet only when the link is free, so each path is chosen at the last
// moment. `woken_at` is the time of the latest event that may have given it something to send.
void HostDaemon::transmit(Instant woken_at) {
  const Instant now = loop_.now();
  ready_at_ = std::min(ready_at_, woken_at);
  for (int left = devices_.nic.largest_batch(); left > 0; --left) {
    const Instant start = next_start();
    if (start > now) return;
    if (const std::optional<Packet> packet = host_.transmit(now, start)) {
      devices_.nic.send(*packet, start);
    } else {
      ready_at_ = host_.paced_until();
    }
  }
}

}  // namespace weft
