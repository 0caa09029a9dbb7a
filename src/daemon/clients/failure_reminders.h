#pragma once

#include <map>
#include <memory>
#include <span>

#include "core/node/host.h"
#include "daemon/clients/failure_log.h"

namespace weft::clients {

// Repeats the failures that this host has announced, to each host that is not known to have heard.
//
// The transport announces one for a few round trips, which any outage outlasts. A host that missed
// that would let its ranks go on, or wait for ever, unless they addressed a host that knows.
class FailureReminders {
 public:
  FailureReminders(Host& host, HostId self) : host_(host), self_(self) {}

  // Takes over what the last daemon had yet to tell, and goes on with its log.
  void keep_in(FailureLog log, int hosts_in_fabric, Instant now);

  // Takes over a failure from before this daemon's start.
  void adopt(FailureLog::Record record, int hosts_in_fabric, Instant now);

  // `share` pays for the packets.
  void add(GroupId group, std::span<const HostId> hosts, const Error& error, UserId share,
           Instant now);
  void note_heard(GroupId group, HostId host);

  Instant deadline() const { return peers_.empty() ? kNever : next_round_; }
  void expire(Instant now);

 private:
  struct Reminder {
    std::shared_ptr<const Error> error;
    Instant until;
  };

  // What one host has yet to hear of one share's groups.
  struct Peer {
    std::map<GroupId, Reminder> unheard;
    GroupId last_sent = 0;
    size_t answers = 0;  // Since the last round.
  };

  void add(const FailureLog::Record& record, Instant now);
  bool is_unheard(const FailureLog::Record& record) const;
  void remind(HostId host, UserId share, Peer& peer, Instant now);

  Host& host_;
  HostId self_;
  FailureLog log_;
  std::map<std::pair<HostId, UserId>, Peer> peers_;
  std::map<UserId, size_t> counts_;
  Instant next_round_{};
};

}  // namespace weft::clients
