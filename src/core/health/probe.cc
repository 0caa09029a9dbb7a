#include "core/health/probe.h"

#include <algorithm>

namespace weft {
namespace {

// Enough that one undiscovered fault elsewhere spoils only a small part of the evidence.
constexpr size_t kMostDetours = 32;

}  // namespace

SegmentList ProbeRoutes::own_cable() const {
  return {{NodeId::leaf(leaf_), NodeId::host(self_)}};
}

SegmentList ProbeRoutes::cable_to(SpineId spine) const {
  return {{NodeId::leaf(leaf_), NodeId::spine(spine), NodeId::leaf(leaf_), NodeId::host(self_)}};
}

SegmentList ProbeRoutes::round_trip(SpineId out, LeafId far_leaf, SpineId home) const {
  return {{NodeId::leaf(leaf_), NodeId::spine(out), NodeId::leaf(far_leaf), NodeId::spine(home),
           NodeId::leaf(leaf_), NodeId::host(self_)}};
}

bool ProbeRoutes::carries(LeafId from, SpineId spine, LeafId to) const {
  return links_.is_healthy(Link::up(from, spine)) && links_.is_healthy(Link::down(spine, to));
}

std::vector<SegmentList> ProbeRoutes::detours_through(Link link, Random& random) const {
  const bool is_uplink = link.to.is_spine();
  const SpineId spine = (is_uplink ? link.to : link.from).index();
  const uint64_t first_leaf = random.below(shape_.leaves);

  std::vector<SegmentList> routes;
  for (int step = 0; step < shape_.leaves && routes.size() < kMostDetours; ++step) {
    const auto far = static_cast<LeafId>((first_leaf + step) % shape_.leaves);
    const Link onward = is_uplink ? Link::down(spine, far) : Link::up(far, spine);
    if (far == leaf_ || !links_.is_healthy(onward)) continue;
    const uint64_t first_spine = random.below(shape_.spines);
    for (int tried = 0; tried < shape_.spines; ++tried) {
      const auto other = static_cast<SpineId>((first_spine + tried) % shape_.spines);
      if (other == spine ||
          !(is_uplink ? carries(far, other, leaf_) : carries(leaf_, other, far))) {
        continue;
      }
      routes.push_back(is_uplink ? round_trip(spine, far, other) : round_trip(other, far, spine));
      break;
    }
  }
  return routes;
}

SegmentList ProbeRoutes::along_path(SpineId spine, LeafId far_leaf, uint64_t first) const {
  for (int tried = 0; tried < shape_.spines; ++tried) {
    const auto home = static_cast<SpineId>((first + tried) % shape_.spines);
    if (carries(far_leaf, home, leaf_)) return round_trip(spine, far_leaf, home);
  }
  return round_trip(spine, far_leaf, static_cast<SpineId>(first));
}

Packet ProbeRoutes::probe(const SegmentList& route, uint64_t stream_id, uint64_t number) const {
  Packet packet;
  packet.kind = PacketKind::kProbe;
  packet.source = packet.destination = NodeId::host(self_);
  packet.segments = route;
  packet.stream_id = stream_id;
  packet.offset = number;
  return packet;
}

bool ProbeRoutes::is_intact(const Packet& probe) const {
  return probe.source == NodeId::host(self_) &&
         probe.segments == SegmentList{{NodeId::host(self_)}} &&
         probe.stamps == std::array<Stamp, kHops>{};
}

}  // namespace weft
