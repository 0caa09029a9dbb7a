#include "daemon/udp/udp_link.h"

#include <algorithm>

#include "daemon/nic.h"

namespace weft {
namespace {

constexpr size_t kMostOutgoing = 8192;  // Further frames are dropped, as by a full queue.
constexpr Duration kRetryFullSocket = 100us;

// A link that has been quiet sends so many datagrams at once.
constexpr int kSavedFarTicks = 16;

}  // namespace

Result<UdpLink> UdpLink::open(const Cluster& cluster, NodeId self, Port port) {
  const Shape& shape = cluster.settings().shape;
  const NodeId neighbour = shape.neighbour(self, port);
  const bool is_far = cluster.machine_of(neighbour) != cluster.machine_of(self);
  NetworkOptions network = cluster.plan().network;
  if (!is_far && cluster.plan().machines.size() > 1) network.mtu = 0;  // That is between machines.
  Result<LinkSocket> socket = LinkSocket::open(
      cluster.link_address(self, port),
      cluster.link_address(neighbour, shape.port_towards(neighbour, self)), network);
  if (!socket) return socket.error();
  UdpLink link;
  link.socket_ = std::move(*socket);
  link.receive_capacity_ = link.socket_.capacity(cluster.settings().slot_bytes());
  link.oldest_age_ = oldest_age(cluster.settings());
  link.is_at_host_ = self.is_host();
  if (is_far) {
    link.far_clock_.emplace();
    link.far_tick_ = cluster.plan().network.far_tick;
  }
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

// Of the first frame. There must be one.
Instant UdpLink::due_at() const {
  const Instant first = outgoing_.front().arrival;
  if (next_far_tick_ <= first || far_tick_ == 0s) return first;
  size_t bytes = 0;
  for (const Frame& frame : outgoing_) {
    bytes += frame.size();
    const bool leaves_no_room = bytes + frame.size() > socket_.longest_datagram();
    if (!frame.may_wait || leaves_no_room) return std::min(frame.arrival, next_far_tick_);
  }
  return next_far_tick_;
}

void UdpLink::send_due(Instant now) {
  is_blocked_ = false;
  if (outgoing_.empty() || due_at() > now) return;
  next_far_tick_ =
      std::clamp(next_far_tick_ + far_tick_, now - kSavedFarTicks * far_tick_, now + far_tick_);
  const auto due = std::ranges::upper_bound(outgoing_, now, {}, &Frame::arrival);
  leaving_.assign(std::move_iterator(outgoing_.begin()), std::move_iterator(due));
  outgoing_.erase(outgoing_.begin(), due);
  const size_t sent = unlocked([&] { return socket_.send(leaving_, now); });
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
  if (outgoing_.empty() || !leaving_.empty()) return;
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
  return is_blocked_ ? now + kRetryFullSocket : due_at();
}

}  // namespace weft
