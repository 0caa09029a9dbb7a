#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "lab/network/switch.h"
#include "lab/testbed/nodes/capture/tap.h"
#include "lab/testbed/nodes/fault_injector.h"

namespace weft {

// All the switches and cables of one plane, with the launcher's faults, in a time that trails the
// clock. Its packets are in transit (lab/network/transit.h), and their payloads are never read.
class PlaneNetwork {
 public:
  using Delivery = std::function<void(HostId host, const Packet& packet, Instant time)>;

  PlaneNetwork(EventLoop& loop, const Cluster& cluster, int plane, const FaultTable& faults,
               Delivery deliver);

  // When a host's cable can take its next packet. Only a shaped one is ever busy.
  Instant free_at(HostId host) const { return hosts_[host]->links.port(plane_).free_at(); }

  // Puts a packet that has waited since `sent_at` on a host's cable.
  void send(HostId host, Packet&& packet, Instant sent_at, Instant start);

  void run_until(Instant now);
  Instant deadline() const;

  // Applies the table if it has changed. Returns the version that all nodes have.
  uint64_t update_faults();

  LinkMeasures measures(Instant now);

 private:
  struct Node {
    Node(const Settings& settings, NodeId self, const FaultTable& faults);

    NodeId id;
    NodeLinks links;
    FaultInjector injector;
    std::vector<Node*> neighbours;  // By port.

    // The rest is only for a switch.
    std::optional<Switch> queues;
    std::optional<Tap> tap;
    std::vector<bool> is_scheduled;  // By port: whether an event will serve its queue.
    std::vector<Fault> stops;        // Those that kill or pause it.
    std::vector<Packet> held;        // What has arrived during a pause.
  };

  // A packet reaches the far end of this port's link or, if there is none, the link comes free.
  struct Event {
    Instant time;
    uint64_t order;
    Node* node;
    Port port;
    std::optional<Packet> packet;

    bool operator<(const Event& other) const {
      return std::tie(time, order) > std::tie(other.time, other.order);
    }
  };

  void schedule(Instant time, Node& node, Port port, std::optional<Packet> packet = {});
  void transmit(Node& node, Port port, Packet&& packet, Instant start, Instant chosen_at);
  void cross(Node& from, Port port, Packet&& packet, Instant time);
  void forward(Node& node, Packet&& packet, Instant time);
  void schedule_port(Node& node, Port port, Instant time);
  void serve(Node& node, Port port, Instant time);
  void admit_background();
  void find_next_background();
  void release_held(Node& node, Instant now);

  const Settings& settings_;
  const FaultTable& faults_;
  int plane_;
  bool is_shaped_;
  Delivery deliver_;
  std::map<NodeId, Node> nodes_;
  std::vector<Node*> hosts_;
  std::vector<Node*> switches_;
  std::vector<Event> events_;  // A heap.
  uint64_t events_made_ = 0;
  Instant reached_{};
  uint64_t version_ = 0;
  Node* background_node_ = nullptr;
  Instant background_at_ = kNever;
  bool is_holding_ = false;
};

}  // namespace weft
