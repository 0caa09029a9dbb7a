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

void UdpLink::send_due(Instant now) {
  const auto due = std::ranges::upper_bound(outgoing_, now, {}, &Frame::arrival);
  leaving_.assign(std::move_iterator(outgoing_.begin()), std::move_iterator(due));
  outgoing_.erase(outgoing_.begin(), due);
  const size_t sent = leaving_.empty() ? 0 : unlocked([&] { return socket_.send(leaving_, now); });
  is_blocked_ = sent < leaving_.size();
  if (is_blocked_) {
    std::vector<Frame> all;
    std::ranges::merge(std::span(leaving_).subspan(sent), outgoing_, std::back_inserter(all), {},
                       &Frame::arrival, &Frame::arrival);
    outgoing_ = std::move(all);
  }
  leaving_.clear();
}

void UdpLink::flush(EventLoop& loop) {
  if (outgoing_.empty() && !is_blocked_) return;
  if (!leaving_.empty()) return;
  // Read for each link, since a neighbour on another machine sets its clock by this.
  const Instant now = loop.refresh_now();
  if (is_at_host_) drop_data_due_before(now - oldest_age_ - kLongestHold);
  send_due(now);

  // A borrowed payload is an application's memory, which may be gone by the next call.
  for (Frame& frame : outgoing_) {
    if (frame.body_size == 0 || !frame.body.is_borrowed()) continue;
    frame.body = Payload::copy_of({frame.body.data(), frame.body_size});
  }
}

Instant UdpLink::next_flush(Instant now) const {
  if (outgoing_.empty()) return kNever;
  return is_blocked_ ? now + kRetryFullSocket : outgoing_.front().arrival;
}

}  // namespace weft
