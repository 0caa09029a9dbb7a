#pragma once

#include "core/wire/codec.h"
#include "lab/network/shaped_link.h"

// What becomes of a packet between a link's two ends. Both functions change `packet` into what
// the far end decodes, and return false if its codec rejects it.
namespace weft::sim {

// Encodes it, flips the bit if there is one, and decodes it.
bool encode_and_decode(Packet& packet, Link link, std::optional<int> flipped_bit, Codec& codec);

// Has the same effects on a packet that is never encoded.
bool model_bit_flip(Packet& packet, int bit);

// Without bytes no tag is ever computed, so the field is free to mark a payload as corrupt.
// Switches pass such a packet on, trimming cures it, and the host that it reaches drops it.
inline bool has_corrupt_payload(const Packet& packet) {
  return packet.payload_tag != 0 && packet.has_payload();
}

}  // namespace weft::sim
