#pragma once

#include "core/settings/timing.h"
#include "core/wire/burst.h"

namespace weft {

// Shares a host's link between steering, whose probes and notices go first, and the transport.
//
// Probes come in bursts, paced for the link's nominal rate. On a link that is far slower, each
// burst would be due before the last had left. So after a whole burst the transport may send
// three times as many bytes. At the nominal rate that fits in the shortest pause between bursts.
// On a slower link still, a few notices outlast a timeout, so a round trip of those is a burst too.
// Probes are not cut short in that way, since a train must leave back to back.
class LinkArbiter {
 public:
  explicit LinkArbiter(const Timing& timing) : timing_(timing) {}

  // The first two arguments put what that side has next in `burst`, and say whether it had any.
  template <typename FromSteering, typename FromTransport>
  bool next(FromSteering from_steering, FromTransport from_transport, const Burst& burst,
            Instant start, bool is_mid_train = false) {
    const bool is_transports_turn =
        (packets_ >= kTrainsPerBurst * timing_.probe_train && !is_mid_train) ||
        (packets_ > 0 && !was_probe_ && start - burst_began_ > timing_.round_trip);
    if (is_transports_turn) {
      const bool has_burst = from_transport();
      bytes_ -= has_burst ? burst.link_bytes() : bytes_;
      if (bytes_ <= 0) packets_ = bytes_ = 0;
      if (has_burst) return true;
    }
    if (from_steering()) {
      if (packets_++ == 0) burst_began_ = start;
      was_probe_ = burst.first().kind == PacketKind::kProbe;
      bytes_ += kTransportsShare * burst.link_bytes();
      return true;
    }
    packets_ = bytes_ = 0;
    return !is_transports_turn && from_transport();
  }

 private:
  static constexpr int kTransportsShare = 3;
  static constexpr int kTrainsPerBurst = 2;

  const Timing& timing_;
  Instant burst_began_;
  bool was_probe_ = false;  // Steering's latest packet.
  int packets_ = 0;         // That steering has sent in a row.
  int bytes_ = 0;           // That the transport may still send in return.
};

}  // namespace weft
