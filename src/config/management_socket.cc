#include "config/management_socket.h"

#include <array>

#include "io/udp_socket.h"

namespace weft {
namespace {

constexpr int kBufferBytes = 8 << 20;  // A controller hears from every host at once.
constexpr int kMostAtOnce = 256;

// Checking a tag takes time in proportion to the datagram, on the thread that also moves packets.
constexpr ssize_t kMostBytesAtOnce = 256 << 10;

}  // namespace

Result<std::unique_ptr<ManagementSocket>> ManagementSocket::open(EventLoop& loop,
                                                                 const Cluster& cluster,
                                                                 NodeId self, Handler handler) {
  const Result<FabricKey> key = cluster.read_key();
  if (!key) return key.error();
  return open(loop, cluster, self, ControlCodec(*key), std::move(handler));
}

Result<std::unique_ptr<ManagementSocket>> ManagementSocket::open(EventLoop& loop,
                                                                 const Cluster& cluster,
                                                                 NodeId self, ControlCodec codec,
                                                                 Handler handler) {
  Address local = cluster.launcher_address(0).with_port(0);
  if (cluster.contains(self)) {
    local = cluster.management_address(self);
  } else if (!local.is_loopback()) {
    local = *Address::resolve(local.family() == AF_INET ? "0.0.0.0" : "::");
  }
  Result<Descriptor> socket = open_udp_socket(local, kBufferBytes);
  if (!socket) return socket.error();
  return std::unique_ptr<ManagementSocket>(new ManagementSocket(
      loop, cluster, std::move(codec), self, std::move(*socket), std::move(handler)));
}

ManagementSocket::ManagementSocket(EventLoop& loop, const Cluster& cluster, ControlCodec codec,
                                   NodeId self, Descriptor socket, Handler handler)
    : cluster_(cluster),
      self_(self),
      codec_(std::move(codec)),
      handler_(std::move(handler)),
      socket_(std::move(socket)),
      watch_(loop, socket_.get(), [this](uint32_t) { receive(); }) {}

void ManagementSocket::follow(const Labels& labels) {
  use_names(labels);
  planned_.clear();
  for (const auto& [node, label] : labels) {
    if (label.address.empty()) continue;
    if (const Result<Address> address = Cluster::management_address(label))
      planned_[node] = *address;
  }
}

std::optional<Address> ManagementSocket::address_of(NodeId node) const {
  if (const auto found = planned_.find(node); found != planned_.end()) return found->second;
  if (cluster_.contains(node)) return cluster_.management_address(node);
  const auto found = visitors_.find(node);
  return found == visitors_.end() ? std::nullopt : std::optional(found->second);
}

void ManagementSocket::send(const ControlMessage& message) {
  const std::optional<Address> to = address_of(message.to);
  if (!to) return;
  // Control messages may be lost, so one that the kernel will not take is simply that.
  const std::vector<std::byte> datagram = codec_.seal(message);
  sendto(socket_.get(), datagram.data(), datagram.size(), 0, to->raw(), to->size());
}

void ManagementSocket::receive() {
  std::array<std::byte, 65536> datagram;
  ssize_t bytes = 0;
  for (int count = 0; count < kMostAtOnce && bytes < kMostBytesAtOnce; ++count) {
    Address from = cluster_.launcher_address(0);
    socklen_t from_size = from.size();
    const ssize_t size =
        recvfrom(socket_.get(), datagram.data(), datagram.size(), 0, from.raw(), &from_size);
    if (size < 0) return;
    bytes += size;
    const std::optional<ControlMessage> message = codec_.open(std::span(datagram).first(size));
    if (!message || message->to != self_) continue;
    if (!cluster_.contains(message->from)) visitors_[message->from] = from;
    handler_(*message);
  }
}

}  // namespace weft
