#pragma once

#include <cstddef>
#include <span>

#include "core/base/protocol.h"
#include "core/wire/authenticator.h"
#include "core/wire/discards.h"
#include "core/wire/ip_header.h"
#include "core/wire/packet.h"

namespace weft {

// All that goes before a packet's body(). Two pieces of memory make a packet, so no payload is
// copied to be sent.
using HeaderBytes = std::array<std::byte, kHeaderBytes>;

// The part of that which follows UDP's header, for a driver whose kernel writes the rest.
using OwnHeaderBytes = std::array<std::byte, kHeaderBytes - kIpv6Bytes - kUdpBytes>;

enum class Decoded : uint8_t {
  kAccepted,
  kMalformed,  // Not in a version that this host speaks, cut short, or addressed to another host.
  kBadTag,     // Forged, corrupted, or made with a key that this host does not hold.
  kReplayed,   // Genuine, but this object has accepted it before, or can no longer tell.
};

// Turns one host's packets into authenticated IPv6 and UDP, and back. docs/wire-format.md has the
// layout. One thread at a time may use it.
class Codec {
 public:
  // `entropy` must come from the operating system's generator, afresh for each object.
  Codec(const KeyRing& keys, NodeId self, uint64_t entropy,
        ProtocolRange protocols = spoken_protocols())
      : self_(self), protocols_(protocols), authenticator_(keys, self, entropy) {}

  void set_keys(const KeyRing& keys) { authenticator_.set_keys(keys); }

  // The packet's source must be this host. Each call uses a new nonce, even for the same packet.
  HeaderBytes encode_header(const Packet& packet);
  OwnHeaderBytes encode_own_header(const Packet& packet, std::byte* copy_of_body = nullptr);

  // Writes the whole packet, as write_for_adapter() has it.
  void encode_for_adapter(const Packet& packet, std::byte* to);

  // `packet` means something only if it is accepted. Its payload then points into `bytes` and holds
  // `block`, or is borrowed if `block` is null.
  Decoded decode(std::span<const std::byte> bytes, Block* block, Packet& packet);

  // For a packet in two pieces. It sets every field but the payload.
  Decoded decode(std::span<const std::byte, kHeaderBytes> header, std::span<const std::byte> body,
                 Packet& packet);

  // For what a UDP socket has received from the address of `source`. The payload is borrowed, and
  // the fields that belong to the network are left for the caller.
  Decoded decode_datagram(NodeId source, std::span<const std::byte> bytes, Packet& packet);

  // For a whole packet that an adapter has steered to `lane`. The payload is borrowed. `upcoming`
  // is the payload that will be checked next, or null.
  Decoded decode_from_adapter(std::span<const std::byte> bytes, int lane, const std::byte* upcoming,
                              Packet& packet);

  // What it has not accepted.
  const Discards& discards() const { return discards_; }

  // How many payloads it has not had to hash again. See KeptHashes.
  uint64_t hashes_reused() const { return authenticator_.hashes_reused(); }

 private:
  OwnHeaderBytes encode_with(const Packet& packet, SideWork side);
  Decoded malformed();
  Decoded decode_at_port(uint16_t port, std::span<const std::byte, kHeaderBytes> header,
                         std::span<const std::byte> body, const std::byte* upcoming,
                         Packet& packet);
  Decoded decode_own_header(NodeId source, std::span<const std::byte> header,
                            std::span<const std::byte> body, const std::byte* upcoming,
                            Packet& packet);

  NodeId self_;
  ProtocolRange protocols_;
  Authenticator authenticator_;
  Discards discards_;
};

// What an encoded packet says that it is, unchecked. For meters, which hold no key.
PacketKind claimed_kind(std::span<const std::byte, kHeaderBytes> header);

// Where it says so, for meters that run in the kernel.
inline constexpr int kKindAt = 60;
inline constexpr uint8_t kKindMask = 0x1f;

}  // namespace weft
