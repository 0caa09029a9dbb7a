#pragma once

#include <optional>

#include "core/settings/timing.h"
#include "core/topology/path.h"

namespace weft {

// Notices a path that is out of use and returns none of a stream's scouts, while other paths
// deliver its data. If probes find no fault there, only this can tell the operator of it.
//
// It watches one path at a time.
class ScoutWatch {
 public:
  void scout_sent(PathId path, Instant now) {
    if (scouts_ == 0) path_ = path;
    if (path == path_ && scouts_++ == 0) first_sent_at_ = now;
  }

  void scout_arrived(PathId path) {
    if (path == path_) scouts_ = 0;
  }

  // Asked when data has arrived, which shows that the receiver would have answered.
  std::optional<PathId> take_silent_path(const Timing& timing, Instant now) {
    if (scouts_ < kScoutsOfProof ||
        now - first_sent_at_ < timing.probe_return + 2 * timing.full_queue) {
      return std::nullopt;
    }
    scouts_ = 0;
    return path_;
  }

 private:
  static constexpr int kScoutsOfProof = 8;

  PathId path_ = kNoPath;
  int scouts_ = 0;
  Instant first_sent_at_;
};

}  // namespace weft
