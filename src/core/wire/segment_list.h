#pragma once

#include <array>
#include <cstring>

#include "core/topology/node_id.h"

namespace weft {

inline constexpr uint32_t kAddressBlock = 0xfcbb'bb00;  // Unique local, as is usual for SRv6.

// The destination address after its 32-bit block: an SRv6 compressed segment list (RFC 9800,
// NEXT-CSID). The first segment names the node that the packet is travelling to now.
struct SegmentList {
  std::array<NodeId, 6> nodes;

  NodeId current() const { return nodes[0]; }
  NodeId next() const { return nodes[1]; }

  // Whether the address is now that of `node` alone, with nothing left to shift.
  bool has_arrived_at(NodeId node) const { return *this == SegmentList{{node}}; }

  // What a switch does on seeing its own segment first.
  void shift() {
    // Written in the two pieces in which it is next copied, or that copy stalls the processor.
    uint64_t first_four = 0;
    uint32_t last_two = 0;
    std::memcpy(&first_four, &nodes[1], sizeof first_four);
    std::memcpy(&last_two, &nodes[5], sizeof(NodeId));
    std::memcpy(static_cast<void*>(&nodes[0]), &first_four, sizeof first_four);
    std::memcpy(static_cast<void*>(&nodes[4]), &last_two, sizeof last_two);
  }

  bool operator==(const SegmentList&) const = default;
};

}  // namespace weft
