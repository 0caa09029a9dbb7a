#include "lab/network/switch.h"

namespace weft {

Switch::Switch(const Settings& settings, NodeId self, Instant now)
    : settings_(settings),
      self_(self),
      ports_(settings.shape.ports_of(self)),
      telemetry_(settings_.shape, self, now) {
  for (Port port = 0; port < settings_.shape.ports(self); ++port) {
    queues_.emplace_back(settings_, pool_);
  }
}

void Switch::receive(Packet&& packet, Instant now) {
  const Port egress = egress_of(packet);
  if (egress == kNoPort) return;
  rewrite(packet);
  enqueue(egress, std::move(packet), now);
}

void Switch::enqueue(Port port, Packet&& packet, Instant now) {
  if (queues_[port].is_empty()) woken_ports_.push_back(port);
  queues_[port].push(std::move(packet), now);
}

}  // namespace weft
