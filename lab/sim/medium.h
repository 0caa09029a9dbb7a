#pragma once

#include "core/wire/codec.h"
#include "lab/network/shaped_link.h"

// What becomes of a packet between a link's two ends. Both functions change `packet` into what
// the far end decodes, and return false if its codec rejects it.
namespace weft::sim {

// Encodes it, flips the bit if there is one, and decodes it.
bool cross_as_bytes(Packet& packet, Link link, std::optional<int> flipped_bit, Codec& codec);

// The same effects without bytes: see is_spoiled().
bool flip_without_bytes(Packet& packet, int bit);

// Without bytes no tag is ever made, so a payload's tag can mark it as corrupt. Switches pass such
// a packet on, trimming cures it, and the host that it reaches drops it.
inline bool is_spoiled(const Packet& packet) {
  return packet.payload_tag != 0 && packet.has_payload();
}

}  // namespace weft::sim
