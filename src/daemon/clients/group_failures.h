#pragma once

#include <map>
#include <set>
#include <span>

#include "core/node/host.h"
#include "daemon/clients/membership_table.h"

namespace weft::clients {

// Keeps a group's failure, through restarts too, while the group has ranks here or some host has
// yet to hear of it. The transport announces one for a few round trips, which any outage outlasts.
// A host that missed that would let its ranks wait for ever, so it is reminded until it answers.
class GroupFailures {
 public:
  GroupFailures(Host& host, RecordTable& table, const MembershipTable& memberships)
      : host_(host), table_(table), memberships_(memberships) {}

  // Takes over the last daemon's.
  void read_table(Instant now);

  void keep(GroupId group, const Error& error, UserId share);

  // `share` pays for the reminders to the `unheard`.
  void remind(GroupId group, std::span<const HostId> unheard, const Error& error, UserId share,
              Instant now, Instant until = kNever);

  // Tells the transport, for those who ask, if the group has failed. That is announced to nobody,
  // since thousands at once would delay sound work.
  void restore(GroupId group, Instant now);

  void note_heard(GroupId group, HostId host);
  void drop_if_unneeded(GroupId group);

  Instant deadline() const { return peers_.empty() ? kNever : next_round_; }
  void expire(Instant now);

 private:
  struct Rows {
    UserId share = kOperator;
    std::vector<RecordTable::Row> rows;
  };

  struct Failure {
    Error error;
    UserId share = kOperator;
    Instant until;  // When reminding ends.
    size_t unheard = 0;
    Rows stored;
  };

  // What one host has yet to hear of one share's groups.
  struct Peer {
    std::set<GroupId> unheard;
    GroupId last_sent = 0;
    size_t answers = 0;  // Since the last round.
  };

  void write(GroupId group, Failure& failure, std::span<const HostId> unheard);
  void erase_rows(const Rows& erased);
  bool stop_reminding(Peer& peer, GroupId group);
  void send_reminders(HostId host, Peer& peer, Instant now);

  Host& host_;
  RecordTable& table_;
  const MembershipTable& memberships_;
  std::map<GroupId, Failure> failures_;
  std::map<std::pair<HostId, UserId>, Peer> peers_;
  std::map<UserId, size_t> reminders_;
  size_t rows_ = 0;
  std::map<UserId, size_t> rows_by_share_;
  Instant next_round_{};
};

}  // namespace weft::clients
