#pragma once

#include <cstdint>
#include <optional>

#include "core/base/time.h"
#include "core/topology/path.h"

namespace weft {

enum class PathStatus : uint8_t {
  kInUse,
  kSpare,
  kResting,  // Suspended: a packet on it was long overdue, and no scout has come back. Or set
             // aside by a search for paths that deliver.
  kFailed,   // A notice names one of its links.
  kDrained,
};

// When a path whose links are all labelled healthy was seen to deliver no scouts.
struct Silence {
  Instant first_seen;
  Instant last_seen;
};

// One path to one leaf, as its host sees it.
struct PathReport {
  PathId spine = 0;
  PathStatus status = PathStatus::kInUse;
  double share = 0;  // Of the packets to that leaf.
  Duration queueing_delay{};
  uint64_t lost_packets = 0;
  std::optional<Silence> silence;
};

// A path that has lost packets, or is silent.
struct TroubledPath {
  Path path;
  uint64_t lost_packets = 0;
  std::optional<Silence> silence;
};

}  // namespace weft
