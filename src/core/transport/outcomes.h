#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <tuple>

#include "core/base/lru_map.h"
#include "core/base/sequence_set.h"
#include "core/transport/request.h"

namespace weft {

// How operations ended here, kept after they are gone, for the peer who missed the last
// acknowledgement or the news of a failure. Of a user that has too many groups, the one unused
// for longest is forgotten, which can turn an answer into a timeout but never into a wrong one.
//
// A tenant's successes have a share of memory. Beyond it the group of its that has the most forgets
// its older half, so a quiet group loses nothing to a busy one.
//
// Once a group is no longer kept, peers ask only after its last few messages. So of such groups,
// each user's latest stay whole, and the earlier ones keep just their collectives and those few.
class Outcomes {
 public:
  static constexpr size_t kBytesOfTenant = 320 << 20;  // Four million queues without tags.

  static constexpr size_t kBytesOfEndedGroups = 8 << 20;  // For each user, beside its very latest.

  explicit Outcomes(size_t bytes_of_tenant = kBytesOfTenant) : bytes_of_tenant_(bytes_of_tenant) {}

  void record_success(GroupId group, Incarnation incarnation, Sequence first_sequence,
                      Sequence last_sequence, UserId user = kOperator);
  void record_failure(GroupId group, const Error& error, UserId user = kOperator);
  void forget(GroupId group);

  // A group that is kept takes up no room, and no other pushes it out. The caller bounds them.
  void keep(GroupId group, bool is_kept);

  // The incarnation of the ranks for which it succeeded. The answer holds for no others.
  std::optional<Incarnation> succeeded_for(const OperationId& id) const;
  bool has_success_after(const OperationId& id) const;  // In its group. Any message counts.
  const Error* failure_of(GroupId group) const;
  UserId user_of_failed(GroupId group) const;

 private:
  struct Successes {
    SequenceSet sequences;
    UserId user = kOperator;
    size_t bytes = 0;  // As charged to that user.
  };

  struct Tenant {
    size_t bytes = 0;
    // By the logarithm of their bytes, which seldom changes.
    std::set<std::tuple<int, GroupId, Incarnation>> by_size;
  };

  struct EndedGroups {
    size_t bytes = 0;
    std::deque<std::pair<GroupId, size_t>> whole;  // With their bytes, the oldest first.
  };

  // A user's groups with successes, or those without. A peer's news of a failure names no user, so
  // any tenant can add to the operator's of the second kind.
  using Owner = std::pair<UserId, bool>;

  struct Group {
    Owner owner;
    std::map<Incarnation, Successes> succeeded;
    std::optional<Error> failure;
    UserId user = kOperator;  // Who pays for telling peers of the failure.
  };

  Group& touch(GroupId id, UserId user = kOperator, bool has_succeeded = false);
  void unlist(GroupId id, Owner owner);
  void charge(GroupId group, Incarnation incarnation, Successes& successes, size_t bytes);
  void keep_within_share(UserId user);
  void note_end(GroupId id, const Group& group);
  void cut_short(GroupId id);

  size_t bytes_of_tenant_;
  std::map<UserId, Tenant> tenants_;
  std::map<UserId, EndedGroups> ended_;
  std::map<GroupId, Group> groups_;
  std::map<Owner, LruMap<GroupId, std::monostate>> by_use_;  // Those that are not kept.
  std::set<GroupId> kept_;
};

}  // namespace weft
