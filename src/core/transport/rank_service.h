#pragma once

#include <optional>

#include "core/transport/request.h"

namespace weft {

// What the transport asks of whoever serves this host's ranks, and tells it. None may call back.
class RankService {
 public:
  virtual ~RankService() = default;

  // A rank of this host that has a part in the operation, but has left its group or died.
  virtual std::optional<int> departed_rank_needed_by(const OperationId& id) const = 0;
  virtual void note_departure_elsewhere(const GroupRank& rank) = 0;

  // A peer has opened an operation that the transport has not been given. Returns
  // whether a dormant receive was waiting for that, and is about to be submitted.
  virtual bool wake(const OperationId& id) = 0;

  // A rank for which its host's others wait, so that a timeout elsewhere can name it.
  virtual std::optional<int> late_rank_in(const OperationId& id) const = 0;
  virtual void note_late_rank(const OperationId& id, int rank, Instant now) = 0;

  // A host says that the group has failed: this one when it announces that, and any other whose
  // announcement or answer arrives.
  virtual void note_abort(GroupId group, HostId from, Instant now) = 0;

  // An operation may wait outside the transport, for room that other groups' operations hold. Their
  // progress is then its own, also for its peers.
  struct WaitForRoom {
    Instant advanced_at;
    UserId user = kOperator;
  };
  virtual std::optional<WaitForRoom> wait_for_room(const OperationId& id, Instant now) = 0;

  // Ranks may have started an operation that is not here yet, since it needs the buffer of one in
  // another queue. If that is so for all who are missing, this gives the one that they wait for.
  virtual std::optional<OperationId> dependency_of(const OperationId& id) const = 0;
};

}  // namespace weft
