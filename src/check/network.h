#pragma once

#include <set>
#include <vector>

#include "core/base/result.h"
#include "core/base/time.h"
#include "core/topology/node_id.h"

namespace weft::check {

// From the host that sends to the one that receives, with every switch between them.
using Route = std::vector<NodeId>;

struct Probe {
  Route route;
  bool is_full_size = false;
  int packets = 1;
  int priority_period = 0;  // Each packet of so many is in the priority class. 0 for none.

  // On an IP network, where a route is just its two hosts.
  int lane = 0;
  int ip_bytes = 0;  // Of each packet, or 0 for the least.
};

// What became of a probe. The times are those of pb::Arrival.
struct Fate {
  int packets = 0;
  int priority_packets = 0;
  Duration data_queueing{};
  Duration priority_queueing{};
};

// The network under test, as its hosts can see it.
class Network {
 public:
  virtual ~Network() = default;

  virtual std::set<NodeId> hosts_that_answer(const std::vector<NodeId>& hosts) = 0;

  // All hosts start together, and each sends its probes in turn. The fates are in the same order.
  virtual Result<std::vector<Fate>> send(const std::vector<Probe>& probes,
                                         double share_of_link) = 0;
};

}  // namespace weft::check
