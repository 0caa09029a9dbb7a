#pragma once

#include <map>
#include <optional>
#include <set>

#include "core/base/lru_map.h"
#include "core/base/sequence_set.h"
#include "core/transport/request.h"

namespace weft {

// How operations ended here, kept after they are gone, for the peer who missed the last
// acknowledgement or the news of a failure. When it is full the group unused for longest is
// forgotten, which can turn an answer into a timeout but never into a wrong one.
class Outcomes {
 public:
  void record_success(GroupId group, Incarnation incarnation, Sequence first_sequence,
                      Sequence last_sequence);
  void record_failure(GroupId group, const Error& error, UserId user = kOperator);
  void forget(GroupId group);

  // A group that is kept takes up no room, and no other pushes it out. The caller bounds them.
  void keep(GroupId group, bool is_kept);

  // The incarnation of the ranks for which it succeeded. The answer holds for no others.
  std::optional<Incarnation> succeeded_for(const OperationId& id) const;
  const Error* failure_of(GroupId group) const;
  UserId user_of_failed(GroupId group) const;

 private:
  struct Group {
    std::map<Incarnation, SequenceSet> succeeded;
    std::optional<Error> failure;
    UserId user = kOperator;  // Who pays for telling peers of the failure.
  };

  Group& touch(GroupId id);

  std::map<GroupId, Group> groups_;
  LruMap<GroupId, std::monostate> by_use_;  // Those that are not kept.
  std::set<GroupId> kept_;
};

}  // namespace weft
