#include "lab/network/reaction_meter.h"

namespace weft {

void ReactionMeter::set_faults(const InjectedFaults& faults) {
  faults_.clear();
  is_suspect_.clear();
  for (const InjectedFault& injected : faults) {
    const Fault& fault = injected.fault;
    if (!fault.fails_links()) continue;
    faults_.push_back(injected);
    is_suspect_.resize(UINT16_MAX + 1);
    if (fault.node.is_switch()) is_suspect_[fault.node.bits()] = true;
    if (fault.node.is_plane()) {
      is_suspect_[shape_.neighbour(self_, fault.node.index()).bits()] = true;
    }
    for (const Link link : fault.links) {
      if (link.from.is_host() && link.from != self_) continue;
      is_suspect_[(link.from.is_spine() ? link.from : link.to).bits()] = true;
    }
  }
}

bool ReactionMeter::is_on(const InjectedFault& injected, const Route& route) const {
  const Link first = shape_.link_from(self_, route.plane);
  const Link last = shape_.link_from(route.destination, route.plane).reversed();
  if (injected.covers(first) || injected.covers(last)) return true;
  return route.spine.is_spine() &&
         (injected.covers({first.to, route.spine}) || injected.covers({route.spine, last.from}));
}

// With one plane there is no way round a host's link or a leaf.
bool ReactionMeter::is_unavoidable(const InjectedFault& injected) const {
  const Fault& fault = injected.fault;
  return shape_.planes == 1 &&
         (fault.node.is_leaf() || std::ranges::any_of(fault.links, &Link::touches_host));
}

ReactionMeter::Health ReactionMeter::health_of(const Route& route, Instant now) const {
  Health health = Health::kHealthy;
  for (const InjectedFault& injected : faults_) {
    if (!injected.is_active(now) || is_unavoidable(injected) || !is_on(injected, route)) continue;
    health = std::min(health, injected.fault.is_lossy() ? Health::kLossy : Health::kDead);
  }
  return health;
}

bool ReactionMeter::has_better_than(const Route& route, Instant now) const {
  const Health health = health_of(route, now);
  const bool crosses_spines = route.spine.is_spine();
  for (int plane = 0; plane < shape_.planes; ++plane) {
    for (int at = 0; at < (crosses_spines ? shape_.spines : 1); ++at) {
      const NodeId spine = crosses_spines ? NodeId::spine(shape_.spine_at(plane, at)) : NodeId();
      if (health_of({plane, spine, route.destination}, now) > health) return true;
    }
  }
  return false;
}

void ReactionMeter::note_near_fault(const Packet& packet, Instant now) {
  const auto& nodes = packet.segments.nodes;
  const Route route{shape_.plane_of(nodes[0]), nodes[1].is_spine() ? nodes[1] : NodeId(),
                    packet.destination};
  for (const InjectedFault& injected : faults_) {
    if (now >= injected.until || !is_on(injected, route)) continue;
    if (now < injected.at || (!is_unavoidable(injected) && has_better_than(route, now))) {
      last_packet_[injected.id] = std::max(last_packet_[injected.id], now);
    }
  }
}

}  // namespace weft
