#include "lab/network/switch.h"

#include "core/control/messages.pb.h"

#include "core/base/random.h"

namespace weft {
namespace {

Hop hop_towards(NodeId next) {
  if (next.is_host()) return kLastHop;
  return next.is_leaf() ? kDownlink : kUplink;
}

}  // namespace

Switch::Switch(const Settings& settings, NodeId self, uint64_t seed, Observer& observer,
               Instant now)
    : settings_(settings),
      timing_(settings_),
      self_(self),
      watch_(settings_.shape, timing_, self, mix(seed) | 1, observer, now),
      client_(settings_, self, mix(seed, 1), "", now),
      loads_(settings_, self, now) {
  for (Port port = 0; port < settings_.shape.ports(self); ++port) {
    queues_.emplace_back(settings_, hop_towards(settings_.shape.neighbour(self, port)), pool_);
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

void Switch::receive_control(const ControlMessage& message, Instant now) {
  client_.receive(message, *this, now);
}

std::optional<ControlMessage> Switch::take_control() {
  std::optional<ControlMessage> message = client_.take_message();
  return message ? std::move(message) : loads_.take_message();
}

Instant Switch::deadline() const {
  return std::min({watch_.deadline(), client_.deadline(), loads_.deadline()});
}

void Switch::expire(Instant now) {
  client_.expire(now);
  if (now >= loads_.deadline()) report_loads(now);
  watch_.expire(
      now, [&](Port port) { return queues_[port].holds_notice(); },
      [&](Port port, Packet notice) { enqueue(port, std::move(notice), now); });
}

void Switch::report(pb::Telemetry& telemetry, Instant now) const {
  for (const EgressQueue& queue : queues_) {
    const PortCounters& counters = queue.counters();
    pb::Telemetry::Port& out = *telemetry.add_ports();
    out.set_bytes_sent(counters.bytes_sent);
    out.set_packets_trimmed(counters.packets_trimmed);
    out.set_packets_dropped(counters.packets_dropped);
    out.set_backlog_bytes(counters.backlog.bytes);
    out.set_backlog_microseconds(counters.backlog.time / 1us);
  }
  for (const LinkState& state : link_states()) {
    if (state.link.from != self_ && state.link.to != self_) continue;
    pb::Telemetry::LinkState& out = *telemetry.add_links();
    out.set_from(state.link.from.bits());
    out.set_to(state.link.to.bits());
    out.set_version(state.version);
    out.set_condition(static_cast<uint32_t>(state.condition));
    out.set_relapses(state.relapses);
    out.set_loss_in_ten_thousand(state.loss_in_ten_thousand);
    out.set_witness(state.witness.bits());
    out.set_age_seconds(
        static_cast<float>(to_seconds(now - watch_.table().changed_at(state.link))));
  }
}

void Switch::report_loads(Instant now) {
  std::vector<PortGauge> ports;
  ports.reserve(queues_.size());
  for (const EgressQueue& queue : queues_) {
    ports.push_back({queue.counters().bytes_sent, queue.bytes()});
  }
  loads_.report(ports, now);
}

}  // namespace weft
