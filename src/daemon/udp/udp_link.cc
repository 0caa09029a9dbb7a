#include "daemon/udp/udp_link.h"

#include <algorithm>

#include "daemon/nic.h"

namespace weft {
namespace {

constexpr size_t kMostOutgoing = 8192;  // Further frames are dropped, as by a full queue.
constexpr Duration kRetryFullSocket = 100us;

}  // namespace

Result<UdpLink> UdpLink::open(const Cluster& cluster, NodeId self, Port port) {
  const Shape& shape = cluster.settings().shape;
  const NodeId neighbour = shape.neighbour(self, port);
  Result<LinkSocket> socket = LinkSocket::open(
      cluster.link_address(self, port),
      cluster.link_address(neighbour, shape.port_towards(neighbour, self)), cluster.plan().network);
  if (!socket) return socket.error();
  UdpLink link;
  link.socket_ = std::move(*socket);
  link.receive_capacity_ = link.socket_.capacity(cluster.settings().slot_bytes());
  link.oldest_age_ = oldest_age(cluster.settings());
  link.is_at_host_ = self.is_host();
  if (cluster.machine_of(neighbour) != cluster.machine_of(self)) link.far_clock_.emplace();
  return link;
}

void UdpLink::enqueue(Frame frame) {
  if (outgoing_.size() == kMostOutgoing) return;
  auto place = outgoing_.end();
  while (place != outgoing_.begin() && std::prev(place)->arrival > frame.arrival) --place;
  outgoing_.insert(place, std::move(frame));
}

void UdpLink::drop_data_due_before(Instant time) {
  if (outgoing_.empty() || outgoing_.front().arrival >= time) return;
  std::erase_if(outgoing_, [time](const Frame& frame) {
    return frame.arrival < time && !has_priority(frame.header);
  });
}

Instant UdpLink::flush(Instant now) {
  if (is_at_host_) drop_data_due_before(now - oldest_age_ - kLongestHold);
  const size_t due =
      std::ranges::upper_bound(outgoing_, now, {}, &Frame::arrival) - outgoing_.begin();
  const size_t sent = socket_.send(std::span(outgoing_).first(due), now);
  outgoing_.erase(outgoing_.begin(), outgoing_.begin() + static_cast<ptrdiff_t>(sent));
  is_blocked_ = sent < due;
  if (outgoing_.empty()) return kNever;

  // A borrowed payload is an application's memory, which may be gone by the next call.
  for (Frame& frame : outgoing_) {
    if (frame.body_size == 0 || !frame.body.is_borrowed()) continue;
    frame.body = Payload::copy_of({frame.body.data(), frame.body_size});
  }
  return is_blocked_ ? now + kRetryFullSocket : outgoing_.front().arrival;
}

}  // namespace weft
