#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "lab/sim/simulated_controller.h"
#include "lab/sim/simulated_host.h"
#include "lab/sim/simulated_switch.h"
#include "lab/sim/thread_pool.h"

namespace weft::sim {

// All the nodes, and the clock.
//
// Every cable has a leaf at just one end, so the leaves and the other nodes take turns. Each side
// starts one lookahead behind the other and runs until it is one ahead, with all its groups in
// parallel. Time leaps over any stretch in which nothing happens.
class Fabric {
 public:
  Fabric(const Context& context, int threads);

  SimulatedHost& host(HostId host) { return hosts_[host]; }
  SimulatedController& controller() { return *controller_; }
  SimulatedSwitch& switch_named(NodeId node);
  SimulatedNode& node(NodeId node);
  const std::vector<SimulatedNode*>& nodes() { return nodes_; }

  // No node has come as far as this, so an action may be set for any time from then on.
  Instant now() const { return std::max(leaves_.window.end, others_.window.end); }

  // When the next window will start: kNever if nothing is left to happen.
  Instant next_event() const { return std::min(leaves_.next_event(), others_.next_event()); }

  void inject(std::span<const Fault> faults, Instant origin);

  // Runs the next window, and returns the endings that fell in it.
  const std::vector<Ending>& run_window();

 private:
  struct Side {
    Instant next_event() const;
    void run_group(size_t index);

    std::vector<NodeGroup> groups;
    Window window;                   // The last that it ran.
    uint64_t events = 0;             // In that window.
    Instant first_arrival = kNever;  // Among the packets sent to it since it last ran.
  };

  void connect_nodes();
  void collect_output(Side& side, Side& opposite);
  void forward_control(NodeGroup::SentControl& sent);

  const Context& context_;
  Side leaves_;
  Side others_;  // The hosts of each leaf, then the spines, then the controller.
  Side* running_ = nullptr;
  std::deque<SimulatedHost> hosts_;
  std::deque<SimulatedSwitch> switches_;  // The leaves, then the spines.
  std::unique_ptr<SimulatedController> controller_;
  std::vector<SimulatedNode*> nodes_;
  InjectedFaults stale_;
  std::vector<Ending> endings_;
  std::unique_ptr<ThreadPool> pool_;  // Null with one thread.
};

}  // namespace weft::sim
