#pragma once

#include <optional>

#include "core/settings/timing.h"
#include "core/wire/packet.h"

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

  // The first two arguments return that side's next packet, if it has one.
  template <typename FromSteering, typename FromTransport>
  std::optional<Packet> next(FromSteering from_steering, FromTransport from_transport,
                             Instant start, bool is_mid_train = false) {
    const bool is_transports_turn =
        (packets_ >= kTrainsPerBurst * timing_.probe_train && !is_mid_train) ||
        (packets_ > 0 && !was_probe_ && start - burst_began_ > timing_.round_trip);
    std::optional<Packet> packet = is_transports_turn ? from_transport() : std::nullopt;
    if (is_transports_turn) {
      bytes_ -= packet ? packet->link_bytes() : bytes_;
      if (bytes_ <= 0) packets_ = bytes_ = 0;
      if (packet) return packet;
    }
    packet = from_steering();
    if (packet) {
      if (packets_++ == 0) burst_began_ = start;
      was_probe_ = packet->kind == PacketKind::kProbe;
      bytes_ += kTransportsShare * packet->link_bytes();
      return packet;
    }
    packets_ = bytes_ = 0;
    if (!is_transports_turn) packet = from_transport();
    return packet;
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
