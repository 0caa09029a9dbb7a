#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/base/time.h"
#include "core/topology/node_id.h"

namespace weft {

// The third host that takes copies of all packets for a peer: see forwarding.h.
struct Forwarder {
  HostId host = 0;
  std::optional<int> heard_in;     // The plane of the last packet that `host` has brought.
  std::vector<HostId> also_tried;  // By the next open. One that brings an answer becomes `host`.
  Instant until = Instant::min();
  Instant needed_here_until = Instant::min();  // After that, it only carries answers to the peer.
  Instant carries_data_until = Instant::min();
  bool has_stand_ins = false;  // As the operation's storage has.
};

using Forwarders = std::map<HostId, Forwarder>;  // By peer.

}  // namespace weft
