#pragma once

#include <algorithm>
#include <map>

#include "core/transport/request.h"
#include "core/wire/messages.h"

namespace weft {

// When an operation last got anywhere, which is what its timeout is counted from (LastProgress).
//
// An operation may have nothing to do on this host while it, or one queued before it, advances on
// another. So a host that is idle asks the peers that it waits for. They answer, and for a while
// pass on what they do or hear, so the news runs down a chain of waiting hosts of any length.
//
// An answer is a time on the asker's clock, reckoned as if the query had taken no time to arrive.
// It can therefore only be too early: hosts that wait in a circle cannot keep each other alive.
class Progress {
 public:
  Progress(Duration timeout, const LastProgress& last)
      : timeout_(timeout),
        here_(last.at),
        anywhere_(last.at),
        restarted_at_(last.restarted_at),
        kept_(last.at) {}

  Instant here() const { return here_; }
  Instant anywhere() const { return std::max(here_, anywhere_); }
  Instant idle_since() const { return std::max(anywhere(), restarted_at_); }
  LastProgress last() const { return {anywhere(), restarted_at_}; }

  void advance(Instant now) { here_ = now; }
  void hear(Instant at) { anywhere_ = std::max(anywhere_, at); }

  // As after a restart: this host waits afresh, and no peer is told of any progress.
  void wait_afresh(Instant now) { restarted_at_ = now; }

  // For the operation that is queued behind `earlier`.
  void follow(const Progress& earlier) {
    here_ = std::max(here_, earlier.here_);
    hear(earlier.anywhere_);
    restarted_at_ = std::max(restarted_at_, earlier.restarted_at_);
  }

  // Progress that is worth passing on to where it is kept: any at all after a restart, and else
  // enough to matter to the timeout.
  std::optional<Instant> take_unkept() {
    const bool is_first = kept_ < restarted_at_ && restarted_at_ <= anywhere();
    if (!is_first && anywhere() - kept_ < timeout_ / kRecordsPerTimeout) return std::nullopt;
    return kept_ = anywhere();
  }

  void add_asker(HostId host, const ProgressQuery& query, Instant now) {
    askers_[{host, query.sequence}] = {query, now};
  }

  // Calls `send(host, report)` for each asker that has not been answered, or that lacks news worth
  // a packet. `is_last` sends any news at all.
  template <typename Send>
  void tell_askers(Instant now, bool is_last, Send send) {
    if (askers_.empty()) return;
    std::erase_if(askers_, [&](const auto& entry) {
      return now - entry.second.asked_at > timeout_ / kQueryLifetimesPerTimeout;
    });
    for (auto& [key, asker] : askers_) {
      const Duration timeout = std::min(timeout_, asker.query.timeout);
      // Once all has come to a stop, small news matters: it adds up along a chain of hosts.
      const bool has_stopped = now - anywhere() > timeout / kMostReportsPerTimeout * 4;
      const Duration least_news =
          is_last ? Duration()
                  : timeout / (has_stopped ? kLastNewsPerTimeout : kMostReportsPerTimeout);
      if (asker.told && anywhere() - *asker.told <= least_news) continue;
      asker.told = anywhere();
      send(key.first, ProgressReport{asker.query.group, asker.query.sequence,
                                     asker.query.sent_at + (anywhere() - asker.asked_at),
                                     ProgressReport::Standing::kWaiting, asker.query.sent_at});
    }
  }

 private:
  static constexpr int kQueryLifetimesPerTimeout = 2;
  static constexpr int kMostReportsPerTimeout = 16;
  static constexpr int kLastNewsPerTimeout = 128;
  static constexpr int kRecordsPerTimeout = 256;

  struct Asker {
    ProgressQuery query;
    Instant asked_at;
    std::optional<Instant> told;
  };

  Duration timeout_;
  Instant here_;
  Instant anywhere_;
  Instant restarted_at_;
  Instant kept_;
  std::map<std::pair<HostId, Sequence>, Asker> askers_;  // By host, and the operation asked about.
};

}  // namespace weft
