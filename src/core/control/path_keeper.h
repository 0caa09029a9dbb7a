#pragma once

#include <algorithm>

#include "core/base/durable_value.h"
#include "core/control/follower.h"

namespace weft {

// A host's Follower, with its last valid path set kept on the host's disk.
//
// Nothing waits for that disk, and its errors are passed over: the copy only matters when no other
// node can be asked, and the next path set is written afresh.
class PathKeeper {
 public:
  PathKeeper(const Settings& settings, HostId self, uint64_t seed, Disk& disk, Instant now)
      : record_(disk, "path-set"), follower_(settings, NodeId::host(self), seed, load(now), now) {}

  // Both return a path set if there is a new one, which must be installed at once.
  std::optional<PathSet> receive(const ControlMessage& message, const Reporter& reporter,
                                 Instant now) {
    follower_.receive(message, reporter, now);
    return advance(now);
  }
  std::optional<PathSet> expire(Instant now) {
    follower_.expire(now);
    return advance(now);
  }

  std::optional<ControlMessage> take_message() { return follower_.take_message(); }
  Instant deadline() const { return deadline_; }

 private:
  std::string load(Instant now) {
    deadline_ = now;
    const Result<std::optional<std::string>> saved = record_.load_at_start(now);
    return saved ? saved->value_or("") : "";
  }

  std::optional<PathSet> advance(Instant now) {
    std::optional<PathSet> paths = follower_.take_paths();
    if (paths) record_.store(follower_.record());
    static_cast<void>(record_.advance(now));
    deadline_ = std::min(follower_.deadline(), record_.deadline());
    return paths;
  }

  Instant deadline_;
  DurableValue record_;
  Follower follower_;
};

}  // namespace weft
