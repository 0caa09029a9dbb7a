#pragma once

#include "core/wire/packet.h"

// What one flipped bit does to a packet on a link. Both functions return false if the next node
// drops the packet for its IPv6 header. Other damage goes unnoticed until the packet reaches a
// host.
namespace weft::sim {

// For a packet in transit, whose bytes exist.
bool flip_real_bit(Packet& packet, int bit);

// Has the same effect on a packet that is never encoded. One whose tag would fail loses its
// destination, a field that no switch reads.
bool model_bit_flip(Packet& packet, int bit);

// Whether the codec of `receiver` would accept a packet that is never encoded.
inline bool would_be_accepted(const Packet& packet, NodeId receiver) {
  return packet.destination == receiver && packet.segments.has_arrived_at(receiver);
}

}  // namespace weft::sim
