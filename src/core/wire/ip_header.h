#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "core/wire/packet.h"

// The IPv6 and UDP headers in front of ours. Nothing here needs a key.
namespace weft {

inline constexpr int kIpv6Bytes = 40;
inline constexpr int kUdpBytes = 8;
inline constexpr uint16_t kUdpPort = 22342;  // "WF", at both ends. IANA has not assigned it to us.
inline constexpr uint16_t kCheckPort = kUdpPort - 1;  // For the probes of `weft check`.

// A lane that has a socket of its own has a port of its own, so that an adapter can give each its
// own queue, and the kernel never joins the packets of two.
constexpr uint16_t port_of_lane(int lane) {
  return static_cast<uint16_t>(kUdpPort + lane);
}

// Writes both headers into `header`, the rest of which must already hold ours. The body's
// sum_of_words() is needed for the checksum.
//
// The checksum is computed over the address that the packet will have when it arrives (RFC 8200,
// section 8.1), so the receiver's kernel accepts it though switches shift the address on the way.
void write_ip_and_udp(const Packet& packet, std::span<std::byte, kHeaderBytes> header,
                      uint64_t sum_of_body);

// The same between the ports of the packet's lane, and with no checksum, as RoCE sends none. An
// adapter would sum the address that the packet leaves with, and the tag notices all that a sum
// would.
void write_for_adapter(const Packet& packet, std::span<std::byte, kHeaderBytes> header);

// Reads what a switch needs of a packet of `size` bytes: the segments, the hop limit and the
// traffic class. Returns false if a switch would drop it, because it is not IPv6, is not of the
// length that it claims, or is addressed outside the fabric.
bool read_network_fields(std::span<const std::byte, kIpv6Bytes> header, size_t size,
                         Packet& packet);

// Whether the bytes, which need not be a whole packet, start with a header of the priority class.
bool has_priority(std::span<const std::byte> bytes);

// Puts those three fields back, and leaves the rest of the header as it is.
void write_network_fields(const Packet& packet, std::span<std::byte, kIpv6Bytes> header);

// The sender of a packet of `size` bytes, if it is UDP with `port` at both ends and comes from a
// node's address. The checksum is left to the kernel or the NIC: the tag notices all that it would.
std::optional<NodeId> read_udp_source(std::span<const std::byte, kHeaderBytes> header, size_t size,
                                      uint16_t port = kUdpPort);

uint16_t udp_destination(std::span<const std::byte, kHeaderBytes> header);

}  // namespace weft
