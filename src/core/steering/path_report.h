#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "core/base/time.h"
#include "core/settings/timing.h"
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

// Only traffic shows whether a path is still in trouble.
inline constexpr Duration kTroubleIsNewsFor = 60s;

// Scouts that have not come back from a way whose links are all labelled healthy, although data
// that their streams sent another way has arrived. If probes find no fault there, only this can
// tell the operator of it. It outlasts streams, since a short one sends a single scout.
// SilenceChecks settles one that lasts.
struct Silence {
  // A stream can also end before the receipt of its only scout comes. So it takes 32 streams, or
  // eight scouts of one.
  static constexpr int kProof = 32;
  static constexpr int kWeightOfARepeat = 5;

  void note_scout(bool is_repeat, Instant now) {
    if (weight == 0) first_seen = now;
    weight = std::min(weight + (is_repeat ? kWeightOfARepeat : 1), kProof);
    last_seen = now;
  }

  bool is_proved(const Timing& timing) const {
    return weight == kProof &&
           last_seen - first_seen >= timing.probe_return + 2 * timing.full_queue;
  }

  // Whether to tell the operator. Probes get Timing::idle_check to name the link itself.
  bool is_news(const Timing& timing, Instant now) const {
    return is_proved(timing) && now - first_seen >= timing.idle_check &&
           now - last_seen <= kTroubleIsNewsFor;
  }

  Instant first_seen;
  Instant last_seen;
  int weight = 0;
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

// Where switches hash: how one lane's paths to a host have lately fared, if badly.
struct TroubledPeer {
  HostId host = 0;
  int silent_paths = 0;
  double loss = 0;  // The part of its packets.
};

// A path that has lost packets, or is silent.
struct TroubledPath {
  Path path;
  uint64_t lost_packets = 0;
  std::optional<Silence> silence;
  std::optional<HostId>
      to_host;  // If the whole plane is silent, so that a host's cable may be why.
};

}  // namespace weft
