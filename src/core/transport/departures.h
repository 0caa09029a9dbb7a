#pragma once

#include "core/transport/egress.h"
#include "core/transport/lifecycle.h"

namespace weft {

// How a host that waits for a rank learns that the rank has gone.
//
// Only the rank's own host can tell an operation that the rank has finished, and that others are
// still finishing, from one that it will never start. So it says nothing unasked: it answers the
// opens and queries of the second kind, and the host that waits then fails the group for all.
class Departures {
 public:
  Departures(Context& context, OperationTable& operations, Egress& egress, Lifecycle& lifecycle)
      : context_(context), operations_(operations), egress_(egress), lifecycle_(lifecycle) {}

  // On the host that waits.
  void ask(const OperationId& id, HostId peer, Instant now, UserId user);
  void receive(const OperationId& id, int rank, HostId peer, Instant now);

  // On the rank's own. report() is false if the operation needs no rank that has gone.
  bool report(const OperationId& id, HostId asker);
  void answer_again(GroupId group);
  bool has_lost_a_rank(GroupId group) const;

 private:
  Context& context_;
  OperationTable& operations_;
  Egress& egress_;
  Lifecycle& lifecycle_;
};

}  // namespace weft
