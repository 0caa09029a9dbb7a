#pragma once

#include <vector>

#include "lab/soak/checker.h"

namespace weft::soak {

// Carries out a plan's extra faults. For replays it is an attacker without the key: it records
// genuine packets and control messages anywhere, and delivers them again at any later time, in any
// incarnation.
class ExtraFaultInjector final : public sim::Watcher {
 public:
  explicit ExtraFaultInjector(RunState& state);

  void fabric_up(Instant origin) override;
  void node_started(NodeId node, Instant now) override;
  bool packet_sent(Link link, const Packet& packet, const Passage& passage, Instant now) override;
  bool control_sent(const ControlMessage& message, Instant now) override;

  uint64_t replays() const { return replays_; }

 private:
  struct Recording {
    Link link;
    Packet packet;
  };

  void schedule(const ExtraFault& extra_fault);
  void replay(const Recording& recording, Instant time);
  void replay(const ControlMessage& message, Instant time);
  Instant later_than(Instant now);

  RunState& state_;
  Random random_;
  bool does_replay_ = false;
  uint64_t replays_ = 0;

  // Kept for the next incarnation of their destination.
  std::vector<Recording> packets_;
  std::vector<ControlMessage> messages_;
};

}  // namespace weft::soak
