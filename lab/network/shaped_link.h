#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>

#include "core/base/random.h"
#include "core/base/rate.h"
#include "core/wire/packet.h"
#include "lab/network/background_traffic.h"
#include "lab/network/injected_fault.h"

namespace weft {

// What a link does with one packet.
struct Passage {
  Instant arrival;                 // When its last bit has left, or later if it is held back.
  int copies = 1;                  // 0 if it is lost, 2 if it is repeated.
  std::optional<int> flipped_bit;  // Counted from the start of the IPv6 packet.
};

void flip_bit(std::span<std::byte> frame, int bit);

// One direction of a cable, in virtual time. It has no queue: when it is free its driver takes the
// next packet from the node, at max(free_at(), the time since which that packet has waited). A
// driver that wakes late therefore catches up, and never runs the link faster than its rate.
class ShapedLink {
 public:
  ShapedLink(Rate rate, int full_packet_bytes, uint64_t seed)
      : rate_(rate), full_packet_bytes_(full_packet_bytes), seed_(seed), random_(seed) {}

  // The faults that cover this direction.
  void set_faults(InjectedFaults faults) { faults_ = std::move(faults); }

  Instant free_at() const { return free_at_; }

  Passage send(const Packet& packet, Instant start) {
    if (!faults_.empty() || is_background(packet)) return send_through_faults(packet, start);
    free_at_ = start + rate_.time_for(packet.link_bytes());
    return {free_at_};
  }

  // As send(), for a packet that crosses in time that the link had left idle before free_at().
  Passage send_between(const Packet& packet, Instant start, Instant end);

  Duration time_for(const Packet& packet, Instant start) const;

  // The mean share of its rate that it has between two times: 0 if it is failed for any of it.
  double capacity_between(Instant from, Instant to) const;

  // By fault.
  const std::map<int, uint64_t>& packets_hit() const { return packets_hit_; }
  const std::map<int, uint64_t>& data_packets_hit() const { return data_packets_hit_; }

 private:
  Passage send_through_faults(const Packet& packet, Instant start);
  bool harms(const InjectedFault& injected, const Packet& packet, Instant start);
  bool is_drawn(const InjectedFault& injected, const Packet& packet, Instant start);

  Instant free_at_{};
  Rate rate_;
  InjectedFaults faults_;
  int full_packet_bytes_;
  uint64_t seed_;
  Random random_;
  std::map<int, uint64_t> packets_hit_;
  std::map<int, uint64_t> data_packets_hit_;
};

}  // namespace weft
