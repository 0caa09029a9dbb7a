#pragma once

#include <optional>
#include <utility>

#include "core/base/ring.h"
#include "core/settings/timing.h"
#include "core/wire/packet.h"

namespace weft {

// Control packets that were next in an outbox when another port than theirs fell free. They wait
// here, so that a port that is full or stuck holds up no other.
class PortQueue {
 public:
  // The oldest makes room once the queue is long, in packets or in time. Everything that matters is
  // sent again, and on a slow port those repeats would otherwise make each packet wait ever longer.
  // Returns whether a packet was shed.
  bool push(Packet packet, const Timing& timing, Instant now) {
    const Instant stale = now - kRoundTripsUntilStale * timing.configured_round_trip();
    const bool is_long = packets_.size() == kMostPackets ||
                         (packets_.size() >= kPacketsAlwaysKept && packets_.front().since < stale);
    if (is_long) packets_.pop();
    packets_.push({std::move(packet), now});
    return is_long;
  }

  // Gives nothing once `turn_bytes` have left in a row, so that data gets half of a choked link.
  std::optional<Packet> pop_in_turn(int turn_bytes) {
    if (packets_.empty() || bytes_in_a_row_ >= turn_bytes) {
      bytes_in_a_row_ = 0;
      return std::nullopt;
    }
    bytes_in_a_row_ += packets_.front().packet.link_bytes();
    return packets_.pop().packet;
  }

  bool empty() const { return packets_.empty(); }

 private:
  static constexpr size_t kMostPackets = 4096;
  static constexpr size_t kPacketsAlwaysKept = 16;
  static constexpr int kRoundTripsUntilStale = 16;

  struct Waiting {
    Packet packet;
    Instant since;
  };

  Ring<Waiting> packets_;
  int bytes_in_a_row_ = 0;
};

}  // namespace weft
