#include "lab/network/reaction_meter.h"

namespace weft {

void ReactionMeter::set_faults(const InjectedFaults& faults) {
  on_nodes_.clear();
  on_links_.clear();
  by_link_.clear();
  is_suspect_.clear();
  for (const InjectedFault& injected : faults) {
    const Fault& fault = injected.fault;
    if (!fault.fails_links()) continue;
    if (fault.is_on_link()) {
      on_links_.push_back(failure_of(injected));
    } else {
      on_nodes_.push_back(injected);
    }
    is_suspect_.resize(UINT16_MAX + 1);
    if (fault.node.is_switch()) is_suspect_[fault.node.bits()] = true;
    if (fault.node.is_plane()) {
      is_suspect_[shape_.neighbour(self_, fault.node.index()).bits()] = true;
    }
    for (const Link link : fault.links) {
      if (link.from.is_host() && link.from != self_) continue;
      is_suspect_[(link.from.is_spine() ? link.from : link.to).bits()] = true;
      if (link.to.is_spine() && link.from != shape_.neighbour(self_, shape_.plane_of(link.from))) {
        continue;
      }
      by_link_.emplace_back(link.bits(), on_links_.size() - 1);
    }
  }
  std::ranges::sort(by_link_);
}

// It may visit a fault twice.
template <typename Visit>
void ReactionMeter::for_each_fault_on(const Route& route, Visit visit) const {
  const Link first = shape_.link_from(self_, route.plane);
  const Link last = shape_.link_from(route.destination, route.plane).reversed();
  const std::array<Link, 4> links = {first, last, Link{first.to, route.spine},
                                     Link{route.spine, last.from}};
  for (const Link link : std::span(links).first(route.spine.is_spine() ? 4 : 2)) {
    for (const InjectedFault& injected : on_nodes_) {
      if (injected.covers(link)) visit(failure_of(injected));
    }
    for (auto entry = std::ranges::lower_bound(by_link_, link.bits(), {}, &Entry::first);
         entry != by_link_.end() && entry->first == link.bits(); ++entry) {
      visit(on_links_[entry->second]);
    }
  }
}

// With one plane there is no way round a host's link or a leaf.
ReactionMeter::Failure ReactionMeter::failure_of(const InjectedFault& injected) const {
  const Fault& fault = injected.fault;
  const bool is_unavoidable =
      shape_.planes == 1 &&
      (fault.node.is_leaf() || std::ranges::any_of(fault.links, &Link::touches_host));
  return {injected.at, injected.until, injected.id, fault.is_lossy(), is_unavoidable};
}

ReactionMeter::Health ReactionMeter::health_of(const Route& route, Instant now) const {
  Health health = Health::kHealthy;
  for_each_fault_on(route, [&](const Failure& failure) {
    if (now < failure.at || now >= failure.until || failure.is_unavoidable) return;
    health = std::min(health, failure.is_lossy ? Health::kLossy : Health::kDead);
  });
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
  for_each_fault_on(route, [&](const Failure& failure) {
    if (now >= failure.until) return;
    if (now < failure.at || (!failure.is_unavoidable && has_better_than(route, now))) {
      last_packet_[failure.id] = std::max(last_packet_[failure.id], now);
    }
  });
}

}  // namespace weft
