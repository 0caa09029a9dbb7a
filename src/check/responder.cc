#include "check/responder.h"

#include <algorithm>

namespace weft::check {
namespace {

// The daemon's own packets are on the same thread.
constexpr int kMostPacketsAtOnce = 32;

// A sender that wakes late makes up for this much, or for two packets. More would build a queue in
// its own interface, which the test of priority would take for a switch's.
constexpr Duration kLongestCatchUp = 100us;

SegmentList segments_of(const pb::Probe& probe) {
  SegmentList list;
  for (int index = 0; index < std::min<int>(probe.segments_size(), list.nodes.size()); ++index) {
    list.nodes[index] = NodeId::from_bits(static_cast<int>(probe.segments(index) & 0xffff));
  }
  return list;
}

double late_queueing_seconds(const std::vector<int64_t>& delays, int64_t least) {
  if (delays.empty()) return 0;
  std::vector<int64_t> late(delays.begin() + std::ssize(delays) / 2, delays.end());
  std::ranges::sort(late);
  return static_cast<double>(static_cast<uint64_t>(late[late.size() / 2]) - least) / 1e9;
}

}  // namespace

Result<std::unique_ptr<Responder>> Responder::open(EventLoop& loop, const Cluster& cluster,
                                                   NodeId self, std::shared_ptr<ProbeInbox> inbox) {
  if (!cluster.plan().has_interfaces()) return std::unique_ptr<Responder>();
  const Shape& shape = cluster.settings().shape;
  std::vector<ProbeSocket> sockets;
  for (Port port = 0; port < shape.planes && !shape.is_hashed(); ++port) {
    Result<ProbeSocket> socket = ProbeSocket::open(cluster, self, port);
    if (!socket) return socket.error();
    sockets.push_back(std::move(*socket));
  }
  std::unique_ptr<Responder> responder(
      new Responder(loop, cluster.settings(), self, std::move(sockets)));
  if (shape.is_hashed()) responder->ip_.emplace(cluster, self, std::move(inbox));
  return responder;
}

Responder::Responder(EventLoop& loop, const Settings& settings, NodeId self,
                     std::vector<ProbeSocket> sockets)
    : loop_(loop),
      link_rate_(settings.link_rate),
      self_(self),
      shape_(settings.shape),
      sockets_(std::move(sockets)),
      pace_(loop, [this] { send_what_is_due(); }),
      rate_(link_rate_) {
  for (ProbeSocket& socket : sockets_) {
    watches_.emplace_back(loop, socket.descriptor(),
                          [this, &socket](uint32_t) { receive(socket); });
  }
}

ControlMessage Responder::answer(const ControlMessage& message) {
  pb::Request request;
  if (!unwrap(message, request)) request.Clear();
  if (request.step() == pb::Request::LISTEN && request.ticket() == ticket_) {
    for (ProbeSocket& socket : sockets_) socket.follow_interface();
    ticket_ = fresh_seed();
    round_ = request.round();
    if (ip_) ip_->inbox().begin_round(round_);
    has_order_ = false;
    unsent_.clear();
    arrivals_.clear();
  } else if (request.step() == pb::Request::SEND && request.round() == round_ && !has_order_) {
    has_order_ = true;
    unsent_.assign(request.probes().begin(), request.probes().end());
    sent_of_first_ = 0;
    rate_ = link_rate_ * std::min(1.0, std::max(0.01, request.share_of_link()));
    next_send_ = loop_.now();
    pace_.set(next_send_);
  }
  pb::Reply reply;
  reply.set_serial(request.serial());
  reply.set_round(round_);
  reply.set_ticket(ticket_);
  reply.set_has_order(has_order_);
  reply.set_has_sent_all(unsent_.empty());
  if (request.step() == pb::Request::REPORT && request.round() == round_) report(reply);
  return wrap(reply, self_, kChecker);
}

void Responder::send_what_is_due() {
  for (int count = 0;
       count < kMostPacketsAtOnce && !unsent_.empty() && next_send_ <= loop_.refresh_now();
       ++count) {
    const pb::Probe& probe = unsent_.front();
    const bool is_priority =
        probe.priority_period() > 0 && sent_of_first_ % probe.priority_period() == 0;
    const Duration time = rate_.time_for(send_packet(probe, is_priority));
    next_send_ = std::max(next_send_, loop_.now() - std::max(2 * time, kLongestCatchUp)) + time;
    if (++sent_of_first_ < std::min<uint32_t>(probe.packets(), kMostPacketsInProbe)) continue;
    unsent_.pop_front();
    sent_of_first_ = 0;
  }
  if (!unsent_.empty()) pace_.set(std::max(next_send_, loop_.now() + 1ns));
}

// Returns the bytes that it costs a link.
int Responder::send_packet(const pb::Probe& probe, bool is_priority) {
  if (ip_) return ip_->send(probe, round_, is_priority);
  const SegmentList segments = segments_of(probe);
  // A plan that is not yet applied may give this host another leaf. Its probes are then lost.
  ProbeSocket& socket = sockets_[std::max(shape_.port_towards(self_, segments.nodes[0]), 0)];
  return socket.send(segments, {round_, probe.id(), is_priority}, probe.is_full_size());
}

void Responder::receive(ProbeSocket& socket) {
  for (int count = 0; count < kMostPacketsAtOnce; ++count) {
    const std::optional<ProbeSocket::Received> packet = socket.receive();
    if (!packet) return;
    const ProbeSocket::Label& label = packet->label;
    if (label.round != round_) continue;
    if (arrivals_.size() == kMostProbes && !arrivals_.contains(label.probe)) continue;
    Arrivals& arrivals = arrivals_[label.probe];
    std::vector<int64_t>& delays =
        label.is_priority ? arrivals.priority_delays : arrivals.data_delays;
    if (delays.size() < kMostPacketsInProbe) delays.push_back(packet->delay_nanoseconds);
    arrivals.marked_priority += packet->is_marked_priority;
  }
}

void Responder::report(pb::Reply& reply) const {
  if (ip_) {
    for (const auto& [id, packets] : ip_->inbox().packets_by_probe()) {
      pb::Arrival& out = *reply.add_arrivals();
      out.set_id(id);
      out.set_packets(packets);
    }
  }
  for (const auto& [id, arrivals] : arrivals_) {
    int64_t least = INT64_MAX;
    for (const auto* delays : {&arrivals.data_delays, &arrivals.priority_delays}) {
      if (!delays->empty()) least = std::min(least, std::ranges::min(*delays));
    }
    pb::Arrival& out = *reply.add_arrivals();
    out.set_id(id);
    out.set_packets(
        static_cast<uint32_t>(arrivals.data_delays.size() + arrivals.priority_delays.size()));
    out.set_priority_packets(arrivals.marked_priority);
    out.set_data_queueing_seconds(late_queueing_seconds(arrivals.data_delays, least));
    out.set_priority_queueing_seconds(late_queueing_seconds(arrivals.priority_delays, least));
  }
}

}  // namespace weft::check
