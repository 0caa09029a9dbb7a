#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <optional>
#include <vector>

#include "core/transport/request.h"

namespace weft {

class Operation;

// Shares the host's outgoing link by start-time fair queueing: among groups in proportion to their
// weights, and evenly among the operations of one group. All files together count as one group, so
// that a checkpoint takes no more for having many.
//
// Groups alternate packet by packet. Were each to send its weight's worth in a row, one round could
// outlast a timeout on a very slow link.
class Turns {
 public:
  void add(Operation& operation, const Request& request);
  void remove(const Operation& operation, const Request& request);
  bool empty() const { return classes_.empty(); }

  // Puts an operation ahead of all groups until it has sent one packet.
  //
  // Turns share out the link, but not the windows. A group that uses its turns on one destination
  // may find another's window taken, each time it opens, by a group that waits for nothing else.
  void put_first(Operation& operation, const Request& request);

  // A scout or a reference does not use up a turn, as on a slow link the next may be long in
  // coming.
  enum class Use : uint8_t { kDeclined, kMeasured, kSentData };

  // Offers the link to operations until `transmit(operation)` takes it. Those that decline keep
  // their place in line. Otherwise one that always comes right after another to the same host would
  // always find their shared window just closed.
  template <typename Transmit>
  bool offer(Transmit transmit) {
    for (auto each = first_.begin(); each != first_.end(); ++each) {
      const Use use = transmit(*each->operation);
      if (use == Use::kDeclined) continue;
      if (use == Use::kSentData) {
        charge(each->group);
        first_.erase(each);
      }
      return true;
    }
    for (auto each = classes_.begin(); each != classes_.end(); ++each) {
      const Use use = each->offer(transmit);
      if (use == Use::kDeclined) continue;
      if (use == Use::kSentData) charge(each);
      return true;
    }
    return false;
  }

 private:
  struct Class {
    std::optional<GroupId> group;  // None for the files.
    UserId user = kOperator;
    Weight weight = 0;
    uint64_t due = 0;                  // The virtual time of its next packet.
    std::list<Operation*> operations;  // The next in line first.

    template <typename Transmit>
    Use offer(Transmit& transmit) {
      for (auto each = operations.begin(); each != operations.end(); ++each) {
        const Use use = transmit(**each);
        if (use == Use::kSentData) operations.splice(operations.end(), operations, each);
        if (use != Use::kDeclined) return use;
      }
      return Use::kDeclined;
    }
  };
  using Classes = std::list<Class>;

  struct First {
    Operation* operation;
    Classes::iterator group;
  };

  Classes::iterator find(const Request& request);
  void set_weight(Class& changed, Weight weight);
  uint64_t time_per_packet(const Class& sender) const;
  void charge(Classes::iterator sender);

  std::vector<First> first_;
  std::map<UserId, Weight> tenant_weights_;  // Of all their groups together.
  Classes classes_;                          // The next in line first.
  uint64_t virtual_time_ = 0;                // Of the latest packet.
};

}  // namespace weft
