#include "lab/testbed/nodes/ports.h"

#include <algorithm>

#include "core/wire/bytes.h"
#include "lab/network/transit.h"

namespace weft {

Result<std::unique_ptr<Ports>> Ports::open(EventLoop& loop, const Cluster& cluster, NodeId self) {
  std::unique_ptr<Ports> ports(new Ports(loop, cluster, self));
  if (cluster.plan().is_native()) return ports;
  if (self.is_host()) {
    const Result<KeyWatch> keys = KeyWatch::start(cluster);
    if (!keys) return keys.error();
    ports->keys_ = *keys;
    ports->codec_.emplace(keys->keys(), self, fresh_seed());
  }
  for (Port port = 0; port < cluster.settings().shape.ports(self); ++port) {
    Result<UdpLink> link = UdpLink::open(cluster, self, port);
    if (!link) return link.error();
    End& end = ports->ends_.emplace_back(End{std::move(*link)});
    end.watch = std::make_unique<Watch>(loop, end.link.descriptor(),
                                        [all = ports.get(), port](uint32_t) { all->expect(port); });
  }
  return ports;
}

Ports::Ports(EventLoop& loop, const Cluster& cluster, NodeId self)
    : loop_(loop),
      self_(self),
      is_shaped_(cluster.plan().network.shaped),
      meters_load_(is_shaped_ && LoadMeter::is_meaningful(cluster.settings())),
      load_bin_(LoadMeter::bin_for(cluster.settings())),
      oldest_age_(UdpLink::oldest_age(cluster.settings())),
      links_(cluster.settings(), self, fresh_seed()),
      tap_(loop, cluster, self),
      offered_(meters_load_ ? cluster.settings().shape.ports(self) : 0) {}

void Ports::expect(Port port) {
  if (!std::exchange(ends_[port].is_readable, true)) readable_.push(port);
}

void Ports::share_under(std::mutex& mutex) {
  for (End& end : ends_) end.link.share_under(mutex);
}

bool Ports::receive(std::vector<PortArrival>& arrivals) {
  for (size_t left = readable_.size(); left > 0 && !readable_.empty(); --left) {
    const Port port = readable_.pop();
    ends_[port].is_readable = receive(port, arrivals);
    if (ends_[port].is_readable) readable_.push(port);
  }
  return !readable_.empty();
}

bool Ports::receive(Port port, std::vector<PortArrival>& arrivals) {
  if (keys_) keys_->refresh(*codec_);
  if (pools_.empty()) pools_.push_back(std::make_unique<ReceivePool>());
  std::unique_ptr<ReceivePool> pool = std::move(pools_.back());
  pools_.pop_back();
  const auto take = [&](std::span<const std::byte> bytes, Instant time) {
    tap_.show(port, bytes, time);
    PortArrival& arrival = arrivals.emplace_back();
    arrival.time = time;
    arrival.port = port;
    if (!read(bytes, pool->block(), arrival.packet)) arrivals.pop_back();
  };
  const bool has_read = ends_[port].link.receive(loop_, *pool, take);
  pools_.push_back(std::move(pool));
  if (has_read) first_sending_ = std::min(first_sending_, ends_[port].link.last_sending());
  return has_read;
}

bool Ports::read(std::span<const std::byte> bytes, Block* block, Packet& packet) {
  if (codec_) return codec_->decode(bytes, block, packet) == Decoded::kAccepted;
  if (!parse_in_transit(bytes, block, packet)) {
    ++discards_.malformed;
    return false;
  }
  // For the faults' meters, which count data apart, and for encode(). The Switch never looks at it.
  packet.kind = claimed_kind(bytes.first<kHeaderBytes>());
  return true;
}

Instant Ports::next_start(Port port, Instant since) const {
  if (ends_[port].link.is_blocked()) return kNever;
  return std::max({since, horizon(), is_shaped_ ? links_.port(port).free_at() : since});
}

void Ports::send(Port port, const Packet& packet, Instant start, Instant offered_at) {
  Passage passage = links_.send(port, packet, start, std::max(start, loop_.now()));
  const Duration length = links_.port(port).free_at() - start;
  if (!is_shaped_) {
    passage.arrival -= length;
  } else if (packet.is_urgent()) {
    const Instant true_start = std::max({start, offered_at, ends_[port].urgent_free_at});
    ends_[port].urgent_free_at = true_start + length;
    passage.arrival += true_start - start;
  }
  deliver(port, packet, passage);
}

void Ports::deliver(Port port, const Packet& packet, const Passage& passage) {
  if (passage.copies == 0) return;
  Frame frame = encode(packet, passage);
  for (int copy = 1; copy < passage.copies; ++copy) ends_[port].link.enqueue(frame);
  ends_[port].link.enqueue(std::move(frame));
}

Frame Ports::encode(const Packet& packet, const Passage& passage) {
  Frame frame = Frame::of(codec_ ? codec_->encode_header(packet) : header_in_transit(packet),
                          packet, passage.arrival);
  // A real link holds nothing back. This one must not slow the finding of faults, or news of them.
  frame.may_wait =
      self_.is_switch() && (packet.is_for_a_receiver() || packet.kind == PacketKind::kAck ||
                            packet.kind == PacketKind::kOpen);
  if (passage.flipped_bit) {
    frame.body = join(frame.header, packet.body(), passage.flipped_bit);
    frame.header = load<HeaderBytes>(frame.body.data() - kHeaderBytes);
  }
  return frame;
}

Instant Ports::flush() {
  for (End& end : ends_) end.link.flush(loop_);
  const Instant now = loop_.refresh_now();
  Instant next = kNever;
  for (const End& end : ends_) next = std::min(next, end.link.next_flush(now));
  meter_offers();
  return next;
}

void Ports::offer(Port egress, const Packet& packet, Instant time) {
  // Where only the link's history matters, the order of offers does not.
  if (!meters_load_) return links_.offer(egress, packet, time);
  const Instant start = time - time.time_since_epoch() % load_bin_;
  std::deque<Offered>& bins = offered_[egress];
  auto bin = bins.end();
  while (bin != bins.begin() && std::prev(bin)->bin_start >= start) --bin;
  if (bin == bins.end() || bin->bin_start != start) bin = bins.insert(bin, {start});
  bin->link_bytes += packet.link_bytes();
}

void Ports::meter_offers() {
  for (Port port = 0; port < std::ssize(offered_); ++port) {
    std::deque<Offered>& bins = offered_[port];
    for (; !bins.empty() && bins.front().bin_start <= horizon(); bins.pop_front()) {
      links_.offer(port, bins.front().link_bytes, bins.front().bin_start);
    }
  }
}

LinkMeasures Ports::measures() {
  meter_offers();
  return links_.measures(horizon());
}

Discards Ports::discards() const {
  Discards all = discards_;
  if (codec_) all += codec_->discards();
  for (const End& end : ends_) all += end.link.discards();
  for (const auto& [nic, discards] : native_discards_) all += discards;
  return all;
}

}  // namespace weft
