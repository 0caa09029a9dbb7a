#pragma once

#include <optional>
#include <utility>

#include "core/base/ring.h"
#include "core/wire/packet.h"

namespace weft {

// Control packets that were next in an outbox when another port than theirs fell free. They wait
// here, so that a port that is full or stuck holds up no other.
class PortQueue {
 public:
  // The oldest makes room. Everything that matters is sent again.
  void push(Packet packet) {
    if (packets_.size() == kMostPackets) packets_.pop();
    packets_.push(std::move(packet));
  }

  // Gives nothing once `turn_bytes` have left in a row, so that data gets half of a choked link.
  std::optional<Packet> pop_in_turn(int turn_bytes) {
    if (packets_.empty() || bytes_in_a_row_ >= turn_bytes) {
      bytes_in_a_row_ = 0;
      return std::nullopt;
    }
    bytes_in_a_row_ += packets_.front().link_bytes();
    return packets_.pop();
  }

  bool empty() const { return packets_.empty(); }

 private:
  static constexpr size_t kMostPackets = 4096;

  Ring<Packet> packets_;
  int bytes_in_a_row_ = 0;
};

}  // namespace weft
