#include "lab/network/reaction_meter.h"

namespace weft {

void ReactionMeter::set_faults(const InjectedFaults& faults) {
  faults_.clear();
  faults_at_edge_.clear();
  has_fault_.clear();
  for (const InjectedFault& injected : faults) {
    if (!injected.fault.fails_links()) continue;
    NodeId spine = injected.fault.node;
    for (const Link link : injected.fault.links) spine = link.from.is_spine() ? link.from : link.to;
    if (!spine.is_spine()) {
      faults_at_edge_.push_back(injected);
      last_onset_at_edge_ = std::max(last_onset_at_edge_, injected.at);
      continue;
    }
    faults_.push_back(injected);
    has_fault_.resize(shape_.spines);
    has_fault_[spine.index()] = true;
  }
}

bool ReactionMeter::is_on_path(const InjectedFault& injected, NodeId spine, NodeId far_leaf) const {
  return injected.covers({shape_.neighbour(self_, 0), spine}) || injected.covers({spine, far_leaf});
}

ReactionMeter::Health ReactionMeter::health_of_path(NodeId spine, NodeId far_leaf,
                                                    Instant now) const {
  Health health = Health::kHealthy;
  for (const InjectedFault& injected : faults_) {
    if (!injected.is_active(now) || !is_on_path(injected, spine, far_leaf)) continue;
    health = std::min(health, injected.fault.is_lossy() ? Health::kLossy : Health::kDead);
  }
  return health;
}

// There is no way round a host's link or a leaf, so every packet during such a fault is exempt.
void ReactionMeter::note_before_faults_at_edge(const Packet& packet, Instant now) {
  if (!packet.carries_application_bytes()) return;
  const Link first = shape_.link_from(self_, 0);
  const Link last = shape_.link_from(packet.destination, 0).reversed();
  for (const InjectedFault& injected : faults_at_edge_) {
    if (now < injected.at && (injected.covers(first) || injected.covers(last))) {
      last_packet_[injected.id] = std::max(last_packet_[injected.id], now);
    }
  }
}

void ReactionMeter::note_through_faulty_spine(const Packet& packet, Instant now) {
  const NodeId spine = packet.segments.nodes[1];
  const NodeId far_leaf = packet.segments.nodes[2];
  const Health health = health_of_path(spine, far_leaf, now);
  bool is_exempt = health != Health::kHealthy;
  for (int other = 0; other < shape_.spines && is_exempt; ++other) {
    is_exempt = health_of_path(NodeId::spine(other), far_leaf, now) <= health;
  }

  for (const InjectedFault& injected : faults_) {
    if (now < (is_exempt ? injected.at : injected.until) && is_on_path(injected, spine, far_leaf)) {
      last_packet_[injected.id] = std::max(last_packet_[injected.id], now);
    }
  }
}

}  // namespace weft
