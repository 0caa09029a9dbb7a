#pragma once

#include <algorithm>

#include "core/base/durable_value.h"
#include "core/control/control_client.h"

namespace weft {

// A host's ControlClient, with its last valid path set kept on the host's disk.
//
// Nothing waits for that disk, and its errors are passed over: the copy only matters when no other
// host can be asked, and the next path set is written afresh.
class DurableControlClient {
 public:
  DurableControlClient(const Settings& settings, HostId self, uint64_t seed, Disk& disk,
                       Instant now)
      : record_(disk, "path-set"), client_(settings, self, seed, load(now), now) {}

  // Both return a path set if there is a new one, which must be installed at once.
  std::optional<PathSet> receive(const ControlMessage& message, const Reporter& reporter,
                                 Instant now) {
    client_.receive(message, reporter, now);
    return advance(now);
  }
  std::optional<PathSet> expire(Instant now) {
    client_.expire(now);
    return advance(now);
  }

  std::optional<ControlMessage> take_message() { return client_.take_message(); }
  void suggest_peer(HostId peer) { client_.suggest_peer(peer); }
  const Status& admissibility() const { return client_.admissibility(); }
  Instant deadline() const { return deadline_; }

 private:
  std::string load(Instant now) {
    deadline_ = now;
    const Result<std::optional<std::string>> saved = record_.load_at_start(now);
    return saved ? saved->value_or("") : "";
  }

  std::optional<PathSet> advance(Instant now) {
    std::optional<PathSet> paths = client_.take_paths();
    if (paths) record_.store(client_.record());
    static_cast<void>(record_.advance(now));
    deadline_ = std::min(client_.deadline(), record_.deadline());
    return paths;
  }

  Instant deadline_;
  DurableValue record_;
  ControlClient client_;
};

}  // namespace weft
