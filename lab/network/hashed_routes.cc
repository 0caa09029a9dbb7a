#include "lab/network/hashed_routes.h"

#include "core/wire/flow.h"

namespace weft {

HashedRoutes::HashedRoutes(const Shape& shape, const Topology& topology, uint64_t seed)
    : shape_(shape), seed_(seed), spines_of_(shape.leaves, Bitmap(shape.spines)) {
  for (const auto [leaf, other] : topology.cables()) {
    if (other.is_spine()) spines_of_[leaf.index()].set(other.index());
  }
}

SegmentList HashedRoutes::route(const Packet& packet) const {
  const NodeId near = shape_.neighbour(packet.source, kFirstPlane);
  const NodeId far = shape_.neighbour(packet.destination, kFirstPlane);
  if (near == far) return {{near, packet.destination}};

  const Flow flow = flow_of(packet.path);
  const uint64_t addresses = Link{packet.source, packet.destination}.bits();
  const uint64_t ports = static_cast<uint64_t>(flow.source_port) << 16 | packet.lane;
  uint64_t hash = mix(mix(seed_, near.bits()), mix(addresses << 32 | ports, flow.label));
  const Bitmap& ups = spines_of_[near.index()];
  const Bitmap& downs = spines_of_[far.index()];
  if (!ups.intersects(downs)) return {};
  while (!ups[hash % ups.size()] || !downs[hash % ups.size()]) hash = mix(hash, 1);
  return {{near, NodeId::spine(static_cast<int>(hash % ups.size())), far, packet.destination}};
}

}  // namespace weft
