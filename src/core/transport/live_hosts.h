#pragma once

#include <algorithm>
#include <map>

#include "core/base/time.h"
#include "core/topology/node_id.h"

namespace weft {

// Which hosts answer this one's queries, whatever those were about. This host is listed too: it
// queries itself by way of its leaf, since to a host that is cut off every peer seems silent.
class LiveHosts {
 public:
  explicit LiveHosts(HostId self) : self_(self) {}

  void note_query(HostId host, Instant now) {
    Instant& since = hosts_[host].silent_since;
    since = std::min(since, now);
  }

  // Any answer shows that this host's own cable works. One to an older query may be a replay.
  void note_answer(HostId host, Instant asked_at) {
    for (const HostId each : {host, self_}) {
      if (asked_at > hosts_[each].answered) {
        hosts_[each] = {.answered = asked_at};
        ++answers_;
      }
    }
  }

  // When it was first asked after its last answer, or kNever.
  Instant silent_since(HostId host) const {
    const auto found = hosts_.find(host);
    return found != hosts_.end() ? found->second.silent_since : kNever;
  }

  // Whether it has answered a query that was sent then or later.
  bool has_answered_since(HostId host, Instant since) const {
    const auto found = hosts_.find(host);
    return found != hosts_.end() && found->second.answered >= since;
  }

  // Grows only while this host is not cut off.
  uint64_t answers() const { return answers_; }

 private:
  struct Entry {
    Instant answered = Instant::min();  // When the last query that it has answered was sent.
    Instant silent_since = kNever;
  };

  HostId self_;
  std::map<HostId, Entry> hosts_;
  uint64_t answers_ = 0;
};

}  // namespace weft
