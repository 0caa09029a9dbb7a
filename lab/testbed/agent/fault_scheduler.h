#pragma once

#include <functional>
#include <map>
#include <set>

#include "io/event_loop.h"
#include "lab/testbed/agent/freezer.h"
#include "lab/testbed/nodes/launcher.h"

namespace weft::testbed {

// Starts and ends faults on one machine. It kills, freezes and restarts processes itself. Faults on
// links are handed to the nodes in advance, which apply them to each packet by its time.
class FaultScheduler {
 public:
  struct Entry {
    Fault fault;
    Instant at = kNever;
    Instant until = kNever;
    bool has_begun = false;
  };

  struct Handlers {
    std::function<void(const Fault&)> killed;  // After the node has died and its disk has changed.
    std::function<void(const Error&)> failed;
  };

  FaultScheduler(EventLoop& loop, const Cluster& cluster, Launcher& launcher, Handlers handlers);

  // Call this well before the fault. It saves the disk that `disk = "old"` will restore, and makes
  // the daemon log its unsynced writes, so that a power cut can undo them.
  Status prepare(const Fault& fault);

  // Adds a fault or reschedules it, at these real times instead of those in `fault`. If `at` is
  // kNever, the fault is known but has no time yet.
  void set(int id, const Fault& fault, Instant at, Instant until);
  void heal(int id);
  void heal_all();

  // The faults that have not yet ended.
  const std::map<int, Entry>& entries() const { return entries_; }

 private:
  void advance();
  void note(const Status& status) const;
  std::vector<NodeId> nodes_of(const Fault& fault) const;
  Status kill_node(NodeId node, const Fault& fault);
  Status update_node(NodeId node, Instant now);
  bool is_here(NodeId node) const;

  const Cluster& cluster_;
  Launcher& launcher_;
  Handlers handlers_;
  Timer timer_;
  Freezer freezer_;
  std::map<int, Entry> entries_;
  std::set<NodeId> held_down_;
  std::set<NodeId> paused_;
  std::set<NodeId> ready_for_power_cuts_;
};

}  // namespace weft::testbed
