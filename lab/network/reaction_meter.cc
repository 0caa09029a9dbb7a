#include "lab/network/reaction_meter.h"

namespace weft {

void ReactionMeter::set_faults(const InjectedFaults& faults) {
  faults_.clear();
  has_fault_.clear();
  for (const InjectedFault& injected : faults) {
    if (!injected.fault.fails_links()) continue;
    // There is no way round a host's link or a leaf, so those are always exempt.
    NodeId spine = injected.fault.node;
    for (const Link link : injected.fault.links) spine = link.from.is_spine() ? link.from : link.to;
    if (!spine.is_spine()) continue;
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

void ReactionMeter::note_through_faulty_spine(const Packet& packet, Instant now) {
  const NodeId spine = packet.segments.nodes[1];
  const NodeId far_leaf = packet.segments.nodes[2];
  const Health health = health_of_path(spine, far_leaf, now);
  if (health == Health::kHealthy) return;

  bool had_better_path = false;
  for (int other = 0; other < shape_.spines && !had_better_path; ++other) {
    had_better_path = health_of_path(NodeId::spine(other), far_leaf, now) > health;
  }
  if (!had_better_path) return;

  for (const InjectedFault& injected : faults_) {
    if (injected.is_active(now) && is_on_path(injected, spine, far_leaf)) {
      last_packet_[injected.id] = now;
    }
  }
}

}  // namespace weft
