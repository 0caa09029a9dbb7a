#pragma once

#include <vector>

#include "core/base/bitmap.h"
#include "core/topology/topology.h"
#include "core/wire/packet.h"

namespace weft {

// The routes of a leaf-spine network with ordinary ECMP. A leaf hashes a packet's addresses, ports
// and flow label, with a salt of its own, to choose among the spines that reach the far leaf.
//
// That depends on nothing but the packet, so the route is worked out as it enters the network, and
// written as segments for the same Switch to follow.
class HashedRoutes {
 public:
  HashedRoutes(const Shape& shape, const Topology& topology, uint64_t seed);

  // It reads only what a driver puts on the wire. Empty if there is no route.
  SegmentList route(const Packet& packet) const;

 private:
  Shape shape_;
  uint64_t seed_;
  std::vector<Bitmap> spines_of_;  // By leaf.
};

}  // namespace weft
