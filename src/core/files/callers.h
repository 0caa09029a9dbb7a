#pragma once

#include <map>
#include <optional>

#include "core/files/file_request.h"

namespace weft {

// The calls that share one transfer or one question. Each has a timeout of its own, counted from
// the last progress, or from the call if that is later.
class Callers {
 public:
  struct Lapse {
    CallerId caller;
    Duration timeout;
  };

  void add(const FileRequest& request, Instant now);
  void tell(const Headway& headway, Instant now) const;

  // Its call goes on, as one that nobody waits for.
  void leave(CallerId caller);
  bool is_awaited() const;

  // A call that nobody waits for lasts at least so long without progress.
  void set_patience(Duration patience) { patience_ = patience; }
  bool is_patient() const { return patience_ > Duration() && !is_awaited(); }

  // Removes a call whose time has run out. Those that nobody waits for go with it: they must not
  // act later for a request that an application has been told has failed.
  std::optional<Lapse> take_lapse(Instant last_progress, Instant now);

  bool is_empty() const { return calls_.empty(); }
  bool contains(CallerId caller) const { return calls_.contains(caller); }

  Instant deadline(Instant last_progress) const;

  // Of the calls that are awaited, if any is. One that has left never lapses in their place, so it
  // would hold them for good to a pace that the hosts may be too slow for.
  Duration shortest_timeout() const;
  Duration longest_timeout() const;

 private:
  struct Call {
    Duration timeout{};
    Instant made_at = Instant::min();
    HeadwayWatcher watcher;
    std::function<bool()> is_let_go;

    bool is_awaited() const { return !(is_let_go && is_let_go()); }
  };

  Instant deadline_of(const Call& call, Instant last_progress) const;

  Duration patience_{};
  std::map<CallerId, Call> calls_;
};

}  // namespace weft
