#pragma once

#include <optional>
#include <vector>

#include "core/wire/control_message.h"
#include "core/wire/key_ring.h"
#include "core/wire/mac.h"

namespace weft {

// Authenticates the datagrams of the management network. They are few, so their tag is CMAC, which
// is slower than the packets' GMAC but needs no nonce. What it accepts may be a replay.
class ControlCodec {
 public:
  // For hosts, controllers and operators' tools.
  explicit ControlCodec(const KeyRing& keys) { set_keys(keys); }

  // With KeyRing::switch_secret alone, nobody can make a packet, or a message to or from a host.
  static ControlCodec for_switch(const FabricKey& secret) {
    return ControlCodec(KeyRing{.switch_secret = secret});
  }

  void set_keys(const KeyRing& keys);

  // The datagram is empty if this codec lacks the key for the message.
  std::vector<std::byte> seal(const ControlMessage& message);
  std::optional<ControlMessage> open(std::span<const std::byte> datagram);

  // Whom a datagram says that it is from, unchecked.
  static NodeId claimed_sender(std::span<const std::byte> datagram);

  // A tag can be checked only once its datagram has taken room in a socket. So a body also ends in
  // its addressee's *pass*, a secret that the kernel can compare. That is a field which no protobuf
  // message has, so readers skip it. An empty body stays empty: it may go to a stranger.
  ControlMessage with_pass(ControlMessage message);

  // The last eight bytes of what is sent to this node, under each key that it accepts.
  std::vector<uint64_t> passes_of(NodeId node);

 private:
  // The one to send under comes first. A datagram has no key number, so each is tried in turn.
  std::vector<Cmac>& cmacs_between(NodeId from, NodeId to);

  std::vector<Cmac> for_switches_;
  std::vector<Cmac> for_others_;
};

}  // namespace weft
