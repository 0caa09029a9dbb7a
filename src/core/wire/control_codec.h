#pragma once

#include <optional>
#include <vector>

#include "core/wire/control_message.h"
#include "core/wire/fabric_key.h"
#include "core/wire/mac.h"

namespace weft {

// Authenticates the datagrams of the management network. They are few, so their tag is CMAC, which
// is slower than the packets' GMAC but needs no nonce. What it accepts may be a replay.
class ControlCodec {
 public:
  // For hosts, controllers and operators' tools.
  explicit ControlCodec(const FabricKey& key);

  // A switch reports its counters to controllers, and is given a secret that is good for that
  // alone. With it, nobody can make a packet, or a message to or from a host.
  static FabricKey secret_for_switches(const FabricKey& key) { return key.derive("switches"); }
  static ControlCodec for_switch(const FabricKey& secret) { return {secret, std::nullopt}; }

  // The datagram is empty if this codec lacks the key for the message.
  std::vector<std::byte> seal(const ControlMessage& message);
  std::optional<ControlMessage> open(std::span<const std::byte> datagram);

 private:
  ControlCodec(const FabricKey& for_switches, std::optional<Cmac> for_others)
      : for_switches_(for_switches.bytes), for_others_(std::move(for_others)) {}

  Cmac* cmac_between(NodeId from, NodeId to);

  Cmac for_switches_;
  std::optional<Cmac> for_others_;
};

}  // namespace weft
