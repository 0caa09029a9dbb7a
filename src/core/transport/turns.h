#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <optional>
#include <unordered_map>

#include "core/transport/line.h"
#include "core/transport/request.h"

namespace weft {

// Shares the host's outgoing link by start-time fair queueing: among groups in proportion to their
// weights, and evenly among the operations of one group. All files together count as one group, so
// that a checkpoint takes no more for having many.
//
// Groups alternate packet by packet. Were each to send its weight's worth in a row, one round could
// outlast a timeout on a very slow link.
class Turns {
 public:
  void add(Operation& operation, const Request& request);
  void remove(const Operation& operation);
  bool empty() const { return classes_.empty(); }

  // Puts an operation ahead of all groups until it has sent one packet.
  //
  // Turns share out the link, but not the windows. A group that uses its turns on one destination
  // may find another's window taken, each time it opens, by a group that waits for nothing else.
  void put_first(Operation& operation, const Request& request);

  // It may have something to send again.
  void wake(const Operation& operation);

  // Offers the link to operations until `transmit(operation)` takes it. Those that decline keep
  // their place in line. Otherwise one that always comes right after another to the same host would
  // always find their shared window just closed.
  //
  // A scout or a reference does not use up a turn, as on a slow link the next may be long in
  // coming.
  template <typename Transmit>
  bool offer(Transmit transmit) {
    if (const std::optional<Line::Taker> taker = first_.offer(transmit)) {
      if (taker->use != Use::kSentData) return true;
      charge(class_of_.at(taker->operation));
      first_.remove(*taker->operation);
      return true;
    }
    for (auto each = classes_.begin(); each != classes_.end(); ++each) {
      const std::optional<Line::Taker> taker = each->line.offer(transmit);
      if (!taker) continue;
      if (taker->use != Use::kSentData) return true;
      each->line.send_to_back(*taker->operation);
      charge(each);
      return true;
    }
    return false;
  }

 private:
  struct Class {
    std::optional<GroupId> group;  // None for the files.
    UserId user = kOperator;
    Weight weight = 0;
    uint64_t due = 0;  // The virtual time of its next packet.
    Line line;
  };
  using Classes = std::list<Class>;

  Classes::iterator find(const Request& request);
  void set_weight(Class& changed, Weight weight);
  uint64_t time_per_packet(const Class& sender) const;
  void charge(Classes::iterator sender);

  Line first_;
  std::unordered_map<const Operation*, Classes::iterator> class_of_;
  std::map<UserId, Weight> tenant_weights_;  // Of all their groups together.
  Classes classes_;                          // The next in line first.
  uint64_t virtual_time_ = 0;                // Of the latest packet.
};

}  // namespace weft
