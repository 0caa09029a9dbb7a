#pragma once

#include <optional>

#include "core/wire/packet.h"

namespace weft {

// A packet between two hosts that have no plane in common, on its way to or from a third that
// reaches both. Each leg has its own tag, and its own date unless it carries data.
struct Forwarded {
  // No switch passes on a packet with this, so it marks those that have come by a third host.
  static constexpr uint8_t kHopLimitOnceUnwrapped = 0;

  Packet packet;
  HostId other_end = 0;  // The destination on the first leg, and the source on the second.
  bool is_second_leg = false;
  bool wants_answers = false;  // By the same third host.

  // Data, and the control packets that a stream needs. Measurements of a path would mean nothing.
  static bool carries(PacketKind kind);

  // Data keeps its length. Any other body grows by kPrefixBytes.
  static constexpr int kPrefixBytes = 16;
  Packet to_packet() const;
  static std::optional<Forwarded> from(const Packet& packet);
};

}  // namespace weft
