#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <optional>

#include "core/base/result.h"
#include "core/base/time.h"
#include "core/topology/node_id.h"

namespace weft {

// For how long this host has itself been stopped during a wait, going by how late its timers were.
// One that wakes to find its timeout used up has had no chance to ask anybody, and all its peers
// seem silent.
class Absence {
 public:
  explicit Absence(Duration timeout) : timeout_(timeout) {}

  void note_timer(Instant due, Instant now) {
    if (due > now - timeout_ / kShortestStopsPerTimeout) return;
    total_ += now - due;
    ended_at_ = now;
  }

  // The wait now counts from this time, and no more than all of it can have been missed.
  void count_from(Instant since, Instant now) { total_ = std::min(total_, now - since); }

  // The error for a timeout, if this is its main cause and there has been no time since to find
  // another.
  std::optional<Error> explain(HostId self, Instant now) const {
    if (total_ < scaled(timeout_, kMainCause) || ended_at_ < now - timeout_ / 4) {
      return std::nullopt;
    }
    return Error{ErrorCode::kTimedOut,
                 fmt::format("{} was itself stopped for {:.3g} s; check what pauses or starves "
                             "its daemon",
                             host_name(self), to_seconds(total_)),
                 self};
  }

 private:
  // Less than half, since a stop begins some time before the timer that it delays.
  static constexpr double kMainCause = 0.4;
  static constexpr int kShortestStopsPerTimeout = 32;

  Duration timeout_;
  Duration total_{};
  Instant ended_at_;
};

}  // namespace weft
