#pragma once

#include <functional>
#include <list>
#include <map>

#include "io/event_loop.h"
#include "lab/scenario/starvation.h"

namespace weft::testbed {

// Keeps the time of `starve` faults: says which nodes are to be frozen now, and when that changes.
class Freezer {
 public:
  Freezer(EventLoop& loop, std::function<void(NodeId)> changed)
      : loop_(loop), changed_(std::move(changed)) {}

  // For a fault that began `at`, and only for those of its nodes that are `here`.
  void start(int id, const Fault& fault, Instant at, const std::function<bool(NodeId)>& is_here);
  void stop(int id);

  bool is_frozen(NodeId node) const { return freezes_.contains(node); }

 private:
  struct Machine {
    Fault fault;  // With this machine alone.
    Instant at;
    std::vector<NodeId> nodes_here;
    bool is_frozen = false;
    std::optional<Timer> timer;
  };

  void begin_spell(Machine& machine);
  void set_frozen(Machine& machine, bool is_frozen);

  EventLoop& loop_;
  std::function<void(NodeId)> changed_;
  std::map<int, std::list<Machine>> machines_;  // By fault.
  std::map<NodeId, int> freezes_;               // Faults may overlap.
};

}  // namespace weft::testbed
