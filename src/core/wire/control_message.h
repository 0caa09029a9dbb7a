#pragma once

#include <cstddef>
#include <vector>

#include "core/topology/node_id.h"

namespace weft {

// A datagram on the management network, which joins every node and controller to every other and
// carries no data and no notices. It may be lost, late or repeated. Drivers authenticate it and
// never look inside.
struct ControlMessage {
  NodeId from;
  NodeId to;
  std::vector<std::byte> body;

  // Not on the wire. The host that is meant may not be the one that has this number in the sender's
  // files, so a driver also sends it to the last other address that has spoken under the number.
  bool may_be_elsewhere = false;
};

// An operator's tool that asks nodes directly, as when the controller is down. It has no fixed
// address: a driver sends what is meant for it to wherever it last spoke from.
inline constexpr NodeId kReadOnlyController = NodeId::controller(NodeId::kMostSwitchesPerTier - 1);

}  // namespace weft
