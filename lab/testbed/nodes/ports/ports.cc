#include "lab/testbed/nodes/ports/ports.h"

#include <algorithm>

#include "core/wire/bytes.h"
#include "core/wire/messages.h"
#include "lab/network/transit.h"
#include "lab/testbed/nodes/ports/datagram.h"

namespace weft {
namespace {

constexpr size_t kMostCrossing = 8192;  // Only a `reorder` fault with a long delay comes near it.
constexpr Duration kRetryFullSocket = 100us;

bool is_news(const Packet& packet) {
  if (packet.kind != PacketKind::kNotice || packet.source.is_none()) return false;
  const std::optional<Notice> notice = Notice::from(packet);
  return notice && !notice->states.empty();
}

}  // namespace

Result<std::unique_ptr<Ports>> Ports::open(EventLoop& loop, const Cluster& cluster, NodeId self) {
  const Result<FabricKey> key = cluster.read_key();
  if (!key) return key.error();
  std::unique_ptr<Ports> ports(new Ports(loop, cluster, self, *key));
  const Shape& shape = cluster.settings().shape;
  for (Port port = 0; port < shape.ports(self); ++port) {
    const NodeId neighbour = shape.neighbour(self, port);
    Result<LinkSocket> socket =
        LinkSocket::open(cluster.link_address(self, port),
                         cluster.link_address(neighbour, shape.port_towards(neighbour, self)),
                         cluster.plan().carriage);
    if (!socket) return socket.error();
    End& end = ports->ends_.emplace_back(End{std::move(*socket)});
    end.watch = std::make_unique<Watch>(loop, end.socket.descriptor(),
                                        [all = ports.get(), port](uint32_t) { all->expect(port); });
    if (cluster.machine_of(neighbour) != cluster.machine_of(self)) end.far_clock.emplace();
  }
  return ports;
}

Ports::Ports(EventLoop& loop, const Cluster& cluster, NodeId self, const FabricKey& key)
    : loop_(loop),
      self_(self),
      is_shaped_(cluster.plan().carriage.shaped),
      meters_load_(is_shaped_ && LoadMeter::is_meaningful(cluster.settings())),
      longest_lag_(cluster.settings().stall_allowance / 4),
      codec_(KeyRing::of(key), self, fresh_seed()),
      links_(cluster.settings(), self, fresh_seed()),
      tap_(loop, cluster, self) {}

void Ports::expect(Port port) {
  if (!std::exchange(ends_[port].is_readable, true)) readable_.push_back(port);
}

bool Ports::receive(std::vector<Arrival>& arrivals) {
  std::erase_if(readable_, [&](Port port) {
    ends_[port].is_readable = receive_from(port, arrivals);
    return !ends_[port].is_readable;
  });
  return !readable_.empty();
}

bool Ports::receive_from(Port port, std::vector<Arrival>& arrivals) {
  End& end = ends_[port];
  const std::optional<Datagrams> datagrams = end.socket.receive(pool_.room());
  if (!datagrams) return false;
  pool_.fill(datagrams->bytes.size());
  const Instant now = loop_.refresh_now();

  const auto take_packet = [&](std::span<const std::byte> bytes, Instant sent, Duration age) {
    if (end.far_clock) sent = end.far_clock->translate(sent, now);
    Arrival& arrival = arrivals.emplace_back();
    // Ages are rounded, and a cable must keep its packets in order all the same.
    end.last_arrival = std::clamp(sent - age, std::max(end.last_arrival, horizon()), now);
    arrival.time = end.last_arrival;
    arrival.port = port;
    tap_.show(port, bytes, arrival.time);
    if (read(bytes, arrival.packet)) return;
    arrivals.pop_back();
    ++forged_packets_;
  };
  for (std::span rest = datagrams->bytes; !rest.empty();) {
    const size_t size = std::min(datagrams->each, rest.size());
    if (!datagram::for_each_packet(rest.first(size), take_packet)) ++forged_packets_;
    rest = rest.subspan(size);
  }
  return true;
}

bool Ports::read(std::span<const std::byte> bytes, Packet& packet) {
  if (self_.is_switch()) {
    if (!parse_in_transit(bytes, pool_.block(), packet)) return false;
    packet.kind = claimed_kind(bytes.first<kHeaderBytes>());  // For the faults' meters.
    if (!packet.segments.has_arrived_at(self_)) return true;
  }
  return codec_.decode(bytes, pool_.block(), packet) == Decoded::kAccepted;
}

Instant Ports::next_start(Port port, Instant since) const {
  if (ends_[port].is_full) return kNever;
  return std::max({since, horizon(), is_shaped_ ? links_.port(port).free_at() : since});
}

void Ports::send(Port port, const Packet& packet, Instant start) {
  Passage passage = links_.send(port, packet, start, std::max(start, loop_.now()));
  if (!is_shaped_) passage.arrival -= links_.port(port).free_at() - start;
  std::vector<Frame>& crossing = ends_[port].crossing;
  for (int copy = 0; copy < passage.copies && crossing.size() < kMostCrossing; ++copy) {
    auto place = crossing.end();
    while (place != crossing.begin() && std::prev(place)->arrival > passage.arrival) --place;
    crossing.insert(place, encode(packet, passage));
  }
}

Frame Ports::encode(const Packet& packet, const Passage& passage) {
  Frame frame;
  frame.arrival = passage.arrival;
  frame.is_news = is_news(packet);
  frame.header = packet.source == self_ ? codec_.encode_header(packet) : header_in_transit(packet);
  frame.body_size = packet.length;
  frame.body = packet.payload;
  if (passage.flipped_bit) {
    frame.body = join(frame.header, packet.body(), passage.flipped_bit);
    frame.header = load<HeaderBytes>(frame.body.data() - kHeaderBytes);
  }
  return frame;
}

void Ports::flush() {
  const Instant now = loop_.refresh_now();
  deadline_ = kNever;
  for (Port port = 0; port < count(); ++port) {
    if (!ends_[port].crossing.empty()) flush(port, now);
  }
  meter_offers();
}

void Ports::flush(Port port, Instant now) {
  End& end = ends_[port];
  std::vector<Frame>& crossing = end.crossing;
  const size_t due =
      std::ranges::upper_bound(crossing, now, {}, &Frame::arrival) - crossing.begin();
  const size_t sent = end.socket.send(std::span(crossing).first(due), now);
  if (std::ranges::any_of(std::span(crossing).first(sent), &Frame::is_news)) {
    ports_with_news_.push_back(port);
  }
  crossing.erase(crossing.begin(), crossing.begin() + static_cast<ptrdiff_t>(sent));
  end.is_full = sent < due;
  if (crossing.empty()) return;

  deadline_ = std::min(deadline_, end.is_full ? now + kRetryFullSocket : crossing.front().arrival);
  for (Frame& frame : crossing) {
    if (frame.body_size == 0 || !frame.body.is_borrowed()) continue;
    frame.body = Payload::copy_of({frame.body.data(), frame.body_size});
  }
}

void Ports::offer(Port egress, const Packet& packet, Instant time) {
  // Where only the link's history matters, the order of offers does not.
  if (!meters_load_) return links_.offer(egress, packet, time);
  offers_.push({time, egress, packet.link_bytes()});
}

void Ports::meter_offers() {
  for (; !offers_.empty() && offers_.top().time <= horizon(); offers_.pop()) {
    links_.offer(offers_.top().port, offers_.top().link_bytes, offers_.top().time);
  }
}

LinkMeasures Ports::measures() {
  meter_offers();
  return links_.measures(horizon());
}

uint64_t Ports::socket_overflows() const {
  uint64_t overflows = 0;
  for (const End& end : ends_) overflows += end.socket.overflows();
  return overflows;
}

}  // namespace weft
