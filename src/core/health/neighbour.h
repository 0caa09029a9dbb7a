#pragma once

#include <cstdint>
#include <optional>

#include "core/health/link_table.h"
#include "core/settings/timing.h"
#include "core/wire/packet.h"

namespace weft {

// Keeps the node at the other end of one cable told of every change to this node's link table, and
// hears of its changes in turn. With one of these at each end of every cable, a verdict floods the
// fabric along every surviving route, and a node that restarts is told all that it missed.
class Neighbour {
 public:
  Neighbour(NodeId self, NodeId other, uint64_t incarnation, LinkTable& table, const Timing& timing)
      : self_(self), other_(other), incarnation_(incarnation), table_(table), timing_(timing) {}

  // Returns false if the packet is not a notice from this neighbour.
  bool receive(const Packet& packet, Instant now);

  // The next notice that is due. `informed` says whether this node's own table is worth trusting.
  std::optional<Packet> transmit(bool informed, Instant now);

  // Makes a notice due even if there is no news.
  void greet() { owes_notice_ = true; }

  bool has_news() const { return owes_notice_ || sent_ < table_.latest_change(); }
  uint64_t incarnation() const { return other_incarnation_; }
  Instant repeat_at() const { return repeat_at_; }

  // Whether, in this life, this node has heard all that the neighbour knows.
  bool has_caught_up() const { return caught_up_; }

 private:
  bool awaits_answer() const { return !caught_up_ || acknowledged_ < sent_; }

  NodeId self_;
  NodeId other_;
  uint64_t incarnation_;
  LinkTable& table_;
  const Timing& timing_;

  uint64_t other_incarnation_ = 0;
  uint32_t heard_ = 0;  // Of the other's changes, without a gap.
  uint32_t sent_ = 0;   // Of ours.
  uint32_t acknowledged_ = 0;
  bool caught_up_ = false;
  bool owes_notice_ = true;
  int repeats_ = 0;
  Instant repeat_at_ = kNever;
};

}  // namespace weft
