#pragma once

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
    if (now < last_onset_at_edge_) note_before_faults_at_edge(packet, now);
    const NodeId spine = packet.segments.next();
    if (spine.is_spine() && spine.index() < has_fault_.size() && has_fault_[spine.index()] &&
        packet.carries_application_bytes()) {
      note_through_faulty_spine(packet, now);
    }
  }

  // By fault.
  const std::map<int, Instant>& last_packet() const { return last_packet_; }

 private:
  enum class Health { kDead, kLossy, kHealthy };

  void note_before_faults_at_edge(const Packet& packet, Instant now);
  void note_through_faulty_spine(const Packet& packet, Instant now);
  bool is_on_path(const InjectedFault& injected, NodeId spine, NodeId far_leaf) const;
  Health health_of_path(NodeId spine, NodeId far_leaf, Instant now) const;

  Instant last_onset_at_edge_;
  std::vector<bool> has_fault_;  // By spine. Empty if there are no faults.
  Shape shape_;
  NodeId self_;
  InjectedFaults faults_;
  InjectedFaults faults_at_edge_;  // On a host's link or a leaf.
  std::map<int, Instant> last_packet_;
};

}  // namespace weft
