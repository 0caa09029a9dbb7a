#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "core/topology/shape.h"
#include "core/wire/packet.h"
#include "lab/network/injected_fault.h"

namespace weft {

// Notes when one host last put application bytes on a path through each fault that fails a link or
// a switch. It reads the packets' own segment lists, and asks the protocol nothing.
//
// Packets from before the fault began count too, since it may catch them on their way. While it
// lasts, a packet is exempt if no other path to its destination is in a better state: a healthy
// one, or a lossy one where its own is dead.
class ReactionMeter {
 public:
  ReactionMeter(const Shape& shape, NodeId self) : shape_(shape), self_(self) {}

  void set_faults(const InjectedFaults& faults);

  void note(const Packet& packet, Instant now) {
    if (is_suspect_.empty() || !packet.carries_application_bytes()) return;
    const auto& nodes = packet.segments.nodes;
    if (std::ranges::any_of(nodes,
                            [this](NodeId node) -> bool { return is_suspect_[node.bits()]; })) {
      note_near_fault(packet, now);
    }
  }

  // By fault.
  const std::map<int, Instant>& last_packet() const { return last_packet_; }

 private:
  enum class Health { kDead, kLossy, kHealthy };

  // Every host has one for each fault on a link, so it is no whole InjectedFault.
  struct Failure {
    Instant at;
    Instant until;
    int id;
    bool is_lossy;
    bool is_unavoidable;
  };

  using Entry = std::pair<uint32_t, uint32_t>;  // Link::bits(), and an index into on_links_.

  struct Route {
    int plane;
    NodeId spine;  // None within a rack.
    NodeId destination;
  };

  void note_near_fault(const Packet& packet, Instant now);
  template <typename Visit>
  void for_each_fault_on(const Route& route, Visit visit) const;
  Health health_of(const Route& route, Instant now) const;
  bool has_better_than(const Route& route, Instant now) const;
  Failure failure_of(const InjectedFault& injected) const;

  // By NodeId::bits(): every packet through a fault names one of these. Empty without faults.
  std::vector<bool> is_suspect_;
  Shape shape_;
  NodeId self_;
  InjectedFaults on_nodes_;
  std::vector<Failure> on_links_;
  std::vector<Entry> by_link_;  // Sorted.
  std::map<int, Instant> last_packet_;
};

}  // namespace weft
