#pragma once

#include <map>

#include "core/base/time.h"
#include "core/topology/node_id.h"

namespace weft {

// The third host that takes copies of all packets for a peer: see transport_forwarding.cc.
struct Forwarder {
  HostId host = 0;
  Instant until = Instant::min();
  Instant needed_here_until = Instant::min();  // After that, it only carries answers to the peer.
  bool has_stand_ins = false;                  // As the operation's storage has.
};

using Forwarders = std::map<HostId, Forwarder>;  // By peer.

}  // namespace weft
