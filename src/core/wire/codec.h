#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "core/wire/authenticator.h"
#include "core/wire/control_message.h"
#include "core/wire/fabric_key.h"
#include "core/wire/packet.h"

namespace weft {

// On the wire a packet is its prefix and then its body(). The prefix is the header and, if there is
// a payload, the payload's tag: so two pieces of memory make a packet, and no payload is copied.
inline constexpr int kLongestPrefix = kHeaderBytes + kPayloadTagBytes;

// What sealing adds to the body of a control message.
inline constexpr int kControlOverhead = 12;

enum class Decoded : uint8_t {
  kAccepted,
  kMalformed,      // Not a packet of ours, or cut short.
  kBadHeaderTag,   // Forged, corrupted, or from a fabric with another key.
  kBadPayloadTag,  // The header is genuine.
};

// Turns packets into authenticated IPv6 and back; docs/wire-format.md has the layout. It keeps
// nothing between calls, so one codec can serve many nodes, but only one thread at a time.
class Codec {
 public:
  explicit Codec(const FabricKey& key);

  // Writes what goes before packet.body(), and returns its size. The tags are made if `sender` is
  // the packet's source; a switch passes on those that the packet came with.
  size_t encode_prefix(const Packet& packet, NodeId sender,
                       std::span<std::byte, kLongestPrefix> prefix);

  // Writes the whole packet, which is packet.size() bytes.
  void encode(const Packet& packet, NodeId sender, std::span<std::byte> output);

  // Reads the first packet of `datagram`, and moves `datagram` past it: to its end if its length
  // is impossible. `packet` means something only if it is accepted. Its payload then points
  // into `datagram` and holds `block`, or is borrowed if `block` is null.
  //
  // Every node checks the header's tag. Switches leave the tags of hosts' payloads to hosts.
  Decoded decode(std::span<const std::byte>& datagram, Block* block, NodeId receiver,
                 Packet& packet);

  // Datagrams of the management network. They are authentic, but may be replays.
  std::vector<std::byte> seal(const ControlMessage& message);
  std::optional<ControlMessage> open(std::span<const std::byte> datagram);

 private:
  Authenticator packets_;
  Authenticator control_;
};

}  // namespace weft
