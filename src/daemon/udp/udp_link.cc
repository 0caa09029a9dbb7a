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
  if (outgoing_.size() >= kMostOutgoing) return;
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
  take_due(now);
  send_taken();
  return finish_sending();
}

size_t UdpLink::take_due(Instant now) {
  if (is_at_host_) drop_data_due_before(now - oldest_age_ - kLongestHold);
  const auto later = std::ranges::upper_bound(outgoing_, now, {}, &Frame::arrival);
  taken_.assign(std::move_iterator(later), std::move_iterator(outgoing_.end()));
  outgoing_.erase(later, outgoing_.end());
  taken_.swap(outgoing_);  // Most are due, so it is the others that are moved.
  taken_at_ = now;
  return taken_.size();
}

void UdpLink::send_taken() {
  sent_ = socket_.send(taken_, taken_at_);
}

Instant UdpLink::finish_sending() {
  is_blocked_ = sent_ < taken_.size();
  if (is_blocked_) {
    const std::span unsent = std::span(taken_).subspan(sent_);
    outgoing_.insert(outgoing_.begin(), unsent.begin(), unsent.end());
    std::ranges::inplace_merge(outgoing_, outgoing_.begin() + std::ssize(unsent), {}, &Frame::arrival);
  }
  taken_.clear();
  if (outgoing_.empty()) return kNever;

  // A borrowed payload is an application's memory, which may be gone by the next call.
  for (Frame& frame : outgoing_) {
    if (frame.body_size == 0 || !frame.body.is_borrowed()) continue;
    frame.body = Payload::copy_of({frame.body.data(), frame.body_size});
  }
  return is_blocked_ ? taken_at_ + kRetryFullSocket : outgoing_.front().arrival;
}

}  // namespace weft
