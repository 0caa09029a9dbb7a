#pragma once

#include <optional>
#include <vector>

#include "core/base/random.h"
#include "core/health/link_table.h"
#include "core/wire/packet.h"

namespace weft {

// The loops that a host can send a probe round. Each starts and ends at the host, so no other host
// need be awake, and each uses the urgent queues, so congestion cannot touch it.
class ProbeRoutes {
 public:
  ProbeRoutes(const Shape& shape, HostId self, const LinkTable& links)
      : shape_(shape), self_(self), leaf_(shape.leaf_of(self)), links_(links) {}

  // To the leaf and back: the links that every other loop has in common.
  SegmentList own_cable() const;

  // Up to a spine and straight back: both directions of one cable, and nobody else's links.
  SegmentList cable_to(SpineId spine) const;

  // Loops through one direction of a cable but not the other. They come home, or set out, by way of
  // another leaf and spine, over links believed healthy; there may be none.
  std::vector<SegmentList> detours_through(Link link, Random& random) const;

  // Out along a data path, and home by the first spine from `first` on that should work.
  SegmentList along_path(SpineId spine, LeafId far_leaf, uint64_t first) const;

  // Whether both links of a path are healthy.
  bool carries(LeafId from, SpineId spine, LeafId to) const;

  Packet probe(const SegmentList& route, uint64_t stream_id, uint64_t number) const;

  // Whether a probe has come home with even its unauthenticated bits as they should be.
  bool is_intact(const Packet& probe) const;

  HostId self() const { return self_; }
  LeafId leaf() const { return leaf_; }

 private:
  SegmentList round_trip(SpineId out, LeafId far_leaf, SpineId home) const;

  const Shape& shape_;
  HostId self_;
  LeafId leaf_;
  const LinkTable& links_;
};

}  // namespace weft
