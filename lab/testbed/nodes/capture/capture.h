#pragma once

#include <cstdio>
#include <functional>
#include <limits>
#include <vector>

#include "config/cluster.h"

namespace weft {

struct CaptureRequest {
  std::vector<Link> links;  // Each is seen at the node that it leads to.
  uint32_t most_bytes = 0;  // Of each packet.
  uint64_t most_packets = std::numeric_limits<uint64_t>::max();
  Duration longest = Duration::max();
};

struct CaptureSummary {
  uint64_t packets = 0;
  uint64_t missed = 0;
};

// Writes what crosses the links to `file` as pcapng, until a limit is reached, a signal comes or
// the nodes have all stopped. It calls `on_start` once every node is recording, with those
// that are left out because they are not running or do not answer.
Result<CaptureSummary> capture(const Cluster& cluster, const CaptureRequest& request,
                               std::FILE* file,
                               const std::function<void(const std::vector<NodeId>&)>& on_start);

}  // namespace weft
