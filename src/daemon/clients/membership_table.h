#pragma once

#include <sys/types.h>

#include <map>
#include <vector>

#include "core/base/record_table.h"
#include "core/base/ring.h"
#include "core/collective/rank_records.h"
#include "core/transport/request.h"
#include "daemon/clients/incarnation_table.h"
#include "daemon/clients/presence_watch.h"

namespace weft::clients {

// What shows whether a rank's client still exists. Either may be unknown.
struct Owner {
  pid_t process = 0;  // 0 if it lies in a namespace that the daemon cannot see into.
  Presence presence;
};

// Which ranks have joined which groups on this host, under this daemon or an earlier one, and which
// have gone. A rank that goes while no daemon runs closes no connection, and without its record it
// would look like one that is merely late.
class MembershipTable {
 public:
  struct Record {
    static constexpr RecordTable::Kind kKind = RecordTable::Kind::kRank;
    GroupId group = 0;
    int rank = 0;
    UserId user = kOperator;
    uint32_t has_gone = 0;
    pid_t process = 0;
    uint64_t pid_namespace = 0;  // In any other, that number would make a living rank look dead.
    Presence presence;

    GroupRank name() const { return {group, rank}; }
  };

  // `presences` may be null.
  MembershipTable(RecordTable& table, std::unique_ptr<PresenceWatch> presences, Instant now);

  // Only a rank that has joined under this daemon is known to use its id a second time.
  enum class Admission { kAdmitted, kOtherRoster, kUsedBefore };
  Admission join(const GroupRank& rank, uint64_t roster_hash, UserId user, const Owner& owner,
                 Incarnation incarnation = 0);
  void note_gone(const GroupRank& rank, UserId user);

  bool has_been_here(const GroupRank& rank) const;  // Under any daemon.
  bool has_gone(const GroupRank& rank) const;
  std::optional<int> find_gone(const OperationId& id) const;  // One that has a part in it.
  bool has_ranks(GroupId group) const;                        // That are here, or may come back.

  // For a rank that may never have joined.
  Whereabouts look_for(const GroupRank& rank, Incarnation incarnation);

  // Earlier daemons' ranks that will never come back, until note_gone() has been told of each.
  std::vector<Record> look_for_gone(Instant now);
  Instant deadline() const { return awaited_.empty() ? kNever : next_look_; }

 private:
  struct Member {
    std::optional<uint64_t> roster_hash;  // Once it has joined.
    bool has_gone = false;
    RecordTable::Row row = RecordTable::kNoRow;  // While it is here.
    Incarnation incarnation = 0;                 // Likewise.
  };
  struct VacantGroups {
    Ring<std::pair<GroupId, size_t>> groups;  // With their ranks, the oldest first.
    size_t ranks = 0;
  };
  using Awaited = std::vector<std::pair<RecordTable::Row, Record>>;

  size_t count_ranks(GroupId group) const;
  size_t first_awaited_from(const GroupRank& rank) const;
  void stop_awaiting(const GroupRank& rank);
  uint64_t byte_of(const Record& record) const;  // 0 if it lies in another file, or none.
  std::set<uint64_t> test_locks();

  RecordTable& table_;
  std::unique_ptr<PresenceWatch> presences_;
  uint64_t pid_namespace_;
  std::map<GroupRank, Member> members_;
  std::map<UserId, VacantGroups> vacant_;  // Kept apart, so that no user pushes out another's.
  GoneRows rows_of_gone_;
  IncarnationTable incarnations_;

  // Earlier daemons' ranks, sorted. There may be a million, and a map would take seconds to build.
  Awaited awaited_;
  std::map<OwnerKey, size_t> ranks_awaited_of_;  // That may come back.
  Instant next_look_;
};

}  // namespace weft::clients
