#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>

#include "daemon/clients/group_failures.h"
#include "daemon/clients/group_timers.h"
#include "daemon/clients/local_group.h"
#include "daemon/clients/user.h"
#include "daemon/clients/vote_requests.h"

namespace weft::clients {

// The groups that have ranks on this host, and the memory of those that had.
class GroupTable : public RankDirectory, private RankService {
 public:
  // Takes over what the last daemon has left in `records`. `presences` may be null.
  GroupTable(const Daemon& daemon, RecordTable& records, std::unique_ptr<PresenceWatch> presences,
             Instant now);
  GroupTable(const GroupTable&) = delete;
  ~GroupTable() override;

  // The group stays for as long as the rank is present.
  Result<LocalGroup*> join(const User& user, const Owner& owner, const Join& join,
                           std::span<const HostId> hosts, Instant now);
  bool has_been_here(const GroupRank& rank) const {
    return memberships_.has_been_here(rank) || votes_.has_called(rank);
  }
  void depart(const GroupRank& rank, UserId user, Departure how, Instant now);

  VoteRequests& votes() { return votes_; }

  std::optional<HostId> caller_of(const User& user, const GroupKey& key) const;

  // Like complete(), these return when expire() is next due.
  Instant add(LocalGroup& group, const Submit& submit, Finish finish, Part part, Instant now);
  Instant review_timeouts(LocalGroup& group, Instant now);

  // Keeps a success for the ranks that ask later, and ends what waits for it now.
  void restore(const User& user, const PastSuccesses& past, Instant now);
  Instant look_by(LocalGroup& group, Instant at);
  Instant complete(const Completion& completion, Instant now);

  // All that the host has, and the failures of groups that have no operation in the transport.
  // Returns when expire() is next due.
  Instant take_completions(Instant now);

  // Returns when to call it next. `on_vanished` hears of the groups of ranks that no daemon saw go.
  using OnVanished = std::function<void(const std::set<GroupId>&)>;
  Instant expire(Instant now, const OnVanished& on_vanished);

  // Whether each rank of an earlier daemon has come back, or is known to have gone.
  bool knows_all_ranks() const { return memberships_.deadline() == kNever; }

  // For a group that may have no rank here any more.
  void adopt_failure(GroupId id, std::vector<HostId> hosts, const Error& error, UserId share,
                     Instant now);

  std::vector<Gathering> gatherings(Instant now) const override;
  std::vector<int> ranks_on(GroupId group, HostId host) const override;
  std::string job_of(GroupId group) const override;

 private:
  struct Entry {
    std::unique_ptr<LocalGroup> group;
    UserId user = kOperator;
    uint64_t last_join = 0;
  };

  // Kept apart, so that no user pushes out another's records, or keeps its plans waiting.
  struct UserState {
    explicit UserState(const Daemon& daemon) : helpers(daemon.helpers) {}

    Planner planner;
    Helpers helpers;
    std::map<uint64_t, GroupId, std::greater<>> vacant;  // With no rank present, by last join.
  };

  void forget_idle_groups(UserState& own);
  void note_failure(GroupId id);
  bool look_for(const GroupRank& rank, Incarnation incarnation, bool was_here);
  void note_abort(GroupId id, HostId from, Instant now) override;
  void note_departure_elsewhere(const GroupRank& rank) override;
  bool wake(const OperationId& id) override;
  std::optional<int> late_rank_in(const OperationId& id) const override;
  void note_late_rank(const OperationId& id, int rank, Instant now) override;
  std::optional<WaitForRoom> wait_for_room(const OperationId& id, Instant now) override;
  std::optional<OperationId> dependency_of(const OperationId& id) const override;
  std::optional<int> departed_rank_needed_by(const OperationId& id) const override {
    return memberships_.find_gone(id);
  }

  const Daemon& daemon_;
  MembershipTable memberships_;
  GroupFailures failures_;
  VoteRequests votes_;
  std::map<UserId, UserState> users_;
  std::map<GroupId, Entry> groups_;  // Up to a million, so nothing may walk them all.
  std::set<GroupId> busy_;           // All that have operations, and some that had.
  GroupTimers timers_;
  std::vector<GroupId> newly_failed_;
  std::vector<OperationId> woken_;          // They start once the host has returned.
  std::map<GroupRank, UserId> found_gone_;  // They depart once the host has returned.
  uint64_t joins_ = 0;
};

}  // namespace weft::clients
