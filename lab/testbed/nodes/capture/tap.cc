#include "lab/testbed/nodes/capture/tap.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "client_protocol/protocol.h"
#include "io/local_socket.h"

namespace weft {
namespace {

constexpr size_t kMostWatchers = 4;
constexpr int kBufferBytes = 4 << 20;

}  // namespace

std::filesystem::path Tap::socket_of(const Cluster& cluster, NodeId node) {
  return cluster.node_directory(node) / "tap";
}

Tap::Tap(EventLoop& loop, const Cluster& cluster, NodeId self) : loop_(loop) {
  Result<Descriptor> listener = clients::listen_at(socket_of(cluster, self));
  if (!listener) {
    spdlog::warn("event=capture_unavailable reason=\"{}\"", listener.error().message);
    return;
  }
  listener_ = std::move(*listener);
  // Edge-triggered, so that a node with no descriptor to spare does not spin.
  watch_.emplace(
      loop, listener_.get(), [this](uint32_t) { accept_watchers(); }, EPOLLIN | EPOLLET);
}

void Tap::accept_watchers() {
  while (true) {
    Descriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket.is_open()) return;
    // Packets carry every tenant's data.
    if (!clients::is_peer_trusted(socket.get()) || watchers_.size() == kMostWatchers) continue;

    setsockopt(socket.get(), SOL_SOCKET, SO_SNDBUF, &kBufferBytes, sizeof(kBufferBytes));
    const auto watcher = watchers_.insert(watchers_.end(), Watcher{std::move(socket)});
    watcher->watch = std::make_unique<Watch>(loop_, watcher->socket.get(),
                                             [this, watcher](uint32_t) { hear(watcher); });
  }
}

void Tap::hear(std::list<Watcher>::iterator watcher) {
  std::vector<char> buffer(sizeof(TapRequest) + NodeId::kMostHosts + NodeId::kMostSwitchesPerTier);
  clients::Received received = clients::receive_message(watcher->socket.get(), buffer);
  if (received.transfer == clients::Transfer::kLater) return;
  const std::optional request = clients::take<TapRequest>(received.message);
  if (!request) {
    watchers_.erase(watcher);
    return;
  }
  watcher->request = *request;
  watcher->ports = received.message;
  clients::send_message(watcher->socket.get(), clients::encode(*request));
}

void Tap::Watcher::show(Port port, std::span<const std::byte> packet, Instant time) {
  if (port >= std::ssize(ports) || ports[port] == 0) return;
  const TapRecord record{time, missed, static_cast<uint32_t>(port),
                         static_cast<uint32_t>(packet.size())};
  const std::string_view bytes(reinterpret_cast<const char*>(packet.data()), packet.size());
  const std::string message = clients::encode(record, bytes.substr(0, request.most_bytes));
  if (clients::send_message(socket.get(), message) != clients::Transfer::kDone) ++missed;
}

}  // namespace weft
