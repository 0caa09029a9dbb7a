#pragma once

#include "core/wire/codec.h"

// A packet in transit is one that its source has encoded and its destination has not yet decoded.
// It is still held as a Packet, so that one Switch serves processes and both modes of the
// simulator. Its payload points just past the encoded header, in a block that holds both, and its
// segments, hop limit and traffic class override those in that header.
namespace weft {

// Takes bytes from a link as a switch does, by their IPv6 header. Returns false if a switch would
// drop them, or if they are shorter than any packet of Weft's, which a Packet cannot hold.
bool parse_in_transit(std::span<const std::byte> bytes, Block* block, Packet& packet);

// The header with which a packet in transit leaves a switch.
HeaderBytes header_in_transit(const Packet& packet);

// Copies a header and a body into one new block. The result points to the body.
Payload join(const HeaderBytes& header, std::span<const std::byte> body,
             std::optional<int> flipped_bit = {});

}  // namespace weft
