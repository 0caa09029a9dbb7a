#pragma once

#include <algorithm>

#include "core/base/durable_value.h"
#include "core/control/control_client.h"
#include "core/control/encoding.h"

namespace weft {

// A host's ControlClient, with its last valid path set kept on the host's disk.
//
// Nothing waits for that disk, and its errors are passed over: the copy only matters when no other
// host can be asked, and the next path set is written afresh. If the disk is slow to give the
// copy, the host starts as one with an empty disk does.
class DurableControlClient {
 public:
  DurableControlClient(const Settings& settings, HostId self, uint64_t seed, Disk& disk,
                       Instant now)
      : deadline_(now),
        record_(disk, kName),
        loading_(disk.run_at_start(
            now, [](Directory& directory) { return DurableValue::read(directory, kName); })),
        client_(settings, self, seed, "", now) {
    follow_loading(now);
  }

  // For a job: the saved copy. Empty if there is none that can be read.
  static std::string read_saved(Directory& directory) {
    const Result<DurableValue::Found> found = DurableValue::read(directory, kName);
    return found ? found->value.value_or("") : "";
  }

  // Both return each plane's path set if there are new ones, which must be installed at once.
  std::vector<PathSet> receive(const ControlMessage& message, Reporter& reporter, Instant now) {
    client_.receive(message, reporter, now);
    return advance(now);
  }
  std::vector<PathSet> expire(Instant now) {
    client_.expire(now);
    return advance(now);
  }

  std::optional<ControlMessage> take_message() { return client_.take_message(); }
  void expect_plan(std::string plan) { client_.expect_plan(std::move(plan)); }
  void suggest_peer(HostId peer) { client_.suggest_peer(peer); }
  void doubt_fabric(CablingVersion stored, Instant now) {
    client_.doubt_fabric(stored, now);
    deadline_ = now;
  }
  bool doubts_fabric() const { return client_.doubts_fabric(); }
  const Status& admissibility() const { return client_.admissibility(); }
  const std::vector<HostId>& refused_hosts() const { return client_.refused_hosts(); }
  Instant deadline() const { return deadline_; }

 private:
  static constexpr char kName[] = "path-set";

  void follow_loading(Instant now) {
    const std::optional<Result<DurableValue::Found>> found = take_outcome(loading_, now);
    if (!found || !found->ok()) return;
    record_.adopt(**found, now);
    client_.restore((*found)->value.value_or(""), now);
    // What was adopted meanwhile waits to be written, and must not replace a copy that knows more.
    if (has_stored_) record_.store(client_.record());
  }

  std::vector<PathSet> advance(Instant now) {
    follow_loading(now);
    std::vector<PathSet> paths = client_.take_paths();
    if (!paths.empty()) record_.store(client_.record());
    has_stored_ |= !paths.empty();
    if (!loading_) static_cast<void>(record_.advance(now));
    deadline_ = std::min({client_.deadline(), record_.deadline(), earliest_deadline(loading_)});
    return paths;
  }

  Instant deadline_;
  DurableValue record_;
  bool has_stored_ = false;
  DiskTaskOf<DurableValue::Found> loading_;
  ControlClient client_;
};

}  // namespace weft
