#pragma once

#include <cstdint>

#include "core/base/time.h"
#include "core/topology/node_id.h"

namespace weft {

enum class PathStatus : uint8_t {
  kInUse,
  kSpare,
  kResting,  // This host lost a packet on it, and waits for a probe to come back.
  kFailed,   // A notice names one of its links.
  kDrained,
};

// One path to one leaf, as its host sees it.
struct PathReport {
  SpineId spine = 0;
  PathStatus status = PathStatus::kInUse;
  double share = 0;  // Of the packets to that leaf.
  Duration queueing_delay{};
  uint64_t lost_packets = 0;
};

}  // namespace weft
