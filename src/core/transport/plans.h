#pragma once

#include <map>
#include <optional>

#include "core/transport/egress.h"
#include "core/transport/lifecycle.h"
#include "core/transport/progress.h"
#include "core/transport/queue_watch.h"

namespace weft {

// How an operation changes its plan (relief.h), when a peer's open or the state of a cable calls
// for another. The operation then ends as superseded, and its owner submits it again. No other part
// of the transport compares plans.
class Plans {
 public:
  Plans(Context& context, OperationTable& operations, Egress& egress, Lifecycle& lifecycle)
      : context_(context), operations_(operations), egress_(egress), lifecycle_(lifecycle) {}

  static bool may_change(const Request& request) { return request.relief.has_value(); }
  static bool is_named_in(const Open& open) { return !open.relief.empty(); }

  // Supersedes the operation if this host knows a better plan, and says whether it has.
  bool change_if_outdated(Operation& operation);

  // False if the open is of the operation's own plan. Otherwise it has been dealt with.
  bool settle_any_dispute(Operation& operation, const Open& open, const Packet& packet,
                          Instant now);

  // By an open of no stream.
  void tell_of_plan(const Request& request, HostId peer);
  void hear_of_plan(const Open& open, HostId sender, Instant now);

  void note_news_of_host_cables(Instant now);
  Instant deadline() const { return review_at_; }
  void expire(Instant now);

  // What is kept of a superseded operation until it is submitted again.
  struct Kept {
    Progress progress;
    QueueWatch watch;
  };
  void set_aside(Operation& operation);
  std::optional<Kept> take_kept(const OperationId& id);
  bool is_changing(const OperationId& id) const { return superseded_.contains(id); }
  bool has_changing(GroupId group) const;
  void drop(GroupId group);

 private:
  void take_over_plan(Operation& operation, const Open& open, HostId sender, Instant now);
  void supersede(Operation& operation, const Relief& greater);

  Context& context_;
  OperationTable& operations_;
  Egress& egress_;
  Lifecycle& lifecycle_;
  std::map<OperationId, Kept> superseded_;
  Instant review_at_ = kNever;
};

}  // namespace weft
