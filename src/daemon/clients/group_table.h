#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>

#include "core/base/ring.h"
#include "daemon/clients/local_group.h"

namespace weft::clients {

// The groups that have ranks on this host, and the memory of those that had.
class GroupTable : public RankDirectory {
 public:
  explicit GroupTable(const Daemon& daemon) : daemon_(daemon) {}

  // The group stays for as long as the rank is present.
  Result<LocalGroup*> join(const Join& join, std::span<const HostId> hosts);

  std::optional<HostId> caller_of(const GroupKey& key) const;

  void recall(const Recall& recall, Instant now);
  void complete(const Completion& completion, Instant now);

  // Returns when to call it next.
  Instant expire(Instant now);

  std::vector<Gathering> gatherings(Instant now) const override;
  std::vector<int> ranks_on(GroupId group, HostId host) const override;

 private:
  struct Entry {
    std::unique_ptr<LocalGroup> group;
    uint64_t last_join = 0;
  };

  // Far smaller than a group, so kept for far longer: its id must not be used again.
  struct Use {
    uint64_t roster_hash = 0;
    std::set<int> ranks;
  };

  Status record_use(GroupId id, const Roster& roster, const Join& join);
  void forget_idle_groups();

  const Daemon& daemon_;
  Planner planner_;
  std::map<GroupId, Entry> groups_;
  uint64_t joins_ = 0;
  std::map<GroupId, Use> uses_;
  Ring<GroupId> uses_by_age_;
};

}  // namespace weft::clients
