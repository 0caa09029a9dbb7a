#include "lab/network/switch.h"

#include "core/base/random.h"

namespace weft {
Switch::Switch(const Settings& settings, NodeId self, uint64_t seed, Observer& observer,
               Instant now)
    : settings_(settings),
      timing_(settings_),
      self_(self),
      watch_(settings_.shape, timing_, self, mix(seed) | 1, observer, now),
      telemetry_(settings_.shape, self, now) {
  for (Port port = 0; port < settings_.shape.ports(self); ++port) {
    queues_.emplace_back(settings_, pool_);
  }
}

void Switch::receive(Port ingress, Packet&& packet, Instant now) {
  if (packet.kind == PacketKind::kNotice) {
    // Notices cross one link only. The codec checks the tags of those addressed to this switch.
    if (packet.destination == self_) watch_.receive(ingress, packet, now);
    return;
  }
  const Port egress = egress_of(packet);
  if (egress == kNoPort) {
    ++stray_packets_;
    return;
  }
  packet.segments.shift();
  --packet.hop_limit;
  enqueue(egress, std::move(packet), now);
}

void Switch::enqueue(Port port, Packet&& packet, Instant now) {
  if (queues_[port].is_empty()) woken_ports_.push_back(port);
  queues_[port].push(std::move(packet), now);
}

Instant Switch::deadline() const {
  return watch_.deadline();
}

void Switch::expire(Instant now) {
  watch_.expire(
      now, [&](Port port) { return queues_[port].holds_notice(); },
      [&](Port port, Packet notice) { enqueue(port, std::move(notice), now); });
}

}  // namespace weft
