#pragma once

#include <span>
#include <vector>

#include "config/cluster.h"
#include "io/event_loop.h"

namespace weft {

// Keeps other users from the ports of some machines' nodes for as long as it exists, whether or not
// those run. It must belong to the nodes' user. Of a fabric that is not shared, it holds only the
// controllers' HTTP ports.
class PortHolder {
 public:
  PortHolder(EventLoop& loop, const Cluster& cluster, std::span<const int> machines);

  bool has_ports() const { return !ports_.empty(); }

 private:
  struct HeldPort {
    Address address;
    int type = 0;
    Descriptor socket;
    int failure = 0;  // The errno that was last logged.
  };

  void add_ports_of(const Cluster& cluster, const Machine& machine);
  void hold();

  EventLoop& loop_;
  std::vector<HeldPort> ports_;
  Timer retry_;
};

}  // namespace weft
