#pragma once

#include <functional>
#include <map>
#include <set>

#include "io/event_loop.h"
#include "lab/testbed/nodes/launcher.h"

namespace weft::testbed {

// Makes faults begin and end on one machine. The nodes' link layers keep the times of faults on
// links themselves; this kills, pauses and starts processes.
class FaultScheduler {
 public:
  struct Entry {
    Fault fault;
    Instant at = kNever;
    Instant until = kNever;
    bool has_struck = false;
  };

  struct Handlers {
    std::function<void(const Fault&)> killed;  // After the node has died and its disk has changed.
    std::function<void(const Error&)> failed;
  };

  FaultScheduler(EventLoop& loop, const Cluster& cluster, Launcher& launcher, Handlers handlers);

  // Does what must come well before a fault: keeps the old disk, and has unsynced writes noted.
  Status arrange(const Fault& fault);

  // Adds a fault, or moves its times. The fault's own are ignored.
  void set(int id, const Fault& fault, Instant at, Instant until);
  void heal(int id);
  void heal_all();

  // Those that are not over.
  const std::map<int, Entry>& entries() const { return entries_; }

 private:
  void advance();
  Status strike(const Fault& fault);
  Status settle(NodeId node, Instant now);
  bool is_here(NodeId node) const;

  const Cluster& cluster_;
  Launcher& launcher_;
  Handlers handlers_;
  Timer timer_;
  std::map<int, Entry> entries_;
  std::set<NodeId> held_down_;
  std::set<NodeId> paused_;
  std::set<NodeId> ready_for_power_cuts_;
};

}  // namespace weft::testbed
