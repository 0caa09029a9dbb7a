#pragma once

#include <map>
#include <vector>

#include "core/settings/timing.h"
#include "core/steering/path_group.h"

namespace weft {

// Finds the paths that deliver data, for a stream whose receiver answers but gets none of it.
// Probes and path checks cannot: they travel in the priority class, and mostly are small.
//
// Each round sends a scout down every path, whatever its label. A path gets full-size ones only
// once a small one has crossed it, so that they never pile up in a queue that merely crawls.
class PathSearch {
 public:
  // What such a scout has for its `attempt`, which its receipt repeats. Other scouts have 0.
  enum Size : uint8_t { kSmall = 1, kFull = 2 };

  // How long a path is given to deliver. The round trips are the configured ones, since a crawling
  // path lengthens those that are measured.
  static Duration least_patience(const Timing& timing) {
    return kRoundTripsOfPatience * std::max(timing.configured_round_trip(), timing.lateness());
  }

  Size size_for(PathId path) const { return crossings_.contains(path) ? kFull : kSmall; }

  void scout_arrived(PathId path, Size size) { crossings_[path] += size == kFull; }

  // Those that data should keep to, or none while that is in doubt.
  std::vector<PathId> best_paths(const PathGroup& paths, bool may_take_failed) const;

 private:
  static constexpr int kRoundTripsOfPatience = 10;

  // Of full-size scouts, for each path that any scout has crossed.
  std::map<PathId, int> crossings_;
};

}  // namespace weft
