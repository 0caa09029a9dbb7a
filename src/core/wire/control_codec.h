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
  explicit ControlCodec(const FabricKey& key) : cmac_(key.derive("control").bytes) {}

  std::vector<std::byte> seal(const ControlMessage& message);
  std::optional<ControlMessage> open(std::span<const std::byte> datagram);

 private:
  Cmac cmac_;
};

}  // namespace weft
