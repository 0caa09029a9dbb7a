#include "lab/network/shaped_link.h"

#include <utility>

#include "lab/network/poisson.h"

namespace weft {

void flip_bit(std::span<std::byte> frame, int bit) {
  frame[bit / 8 % frame.size()] ^= std::byte{0x80} >> (bit % 8);
}

bool ShapedLink::harms(const InjectedFault& injected, const Packet& packet, Instant start) {
  if (!injected.is_active(start)) return false;
  switch (injected.fault.kind) {
    case FaultKind::kDown:
    case FaultKind::kFlap:
      return injected.is_dark(start);
    case FaultKind::kBlackhole:
      return packet.size() > injected.fault.over &&
             !(injected.fault.data_only && packet.is_urgent());
    case FaultKind::kLoss:
    case FaultKind::kCorrupt:
    case FaultKind::kDuplicate:
    case FaultKind::kReorder:
      return is_drawn(injected, packet, start);
    default:
      return true;
  }
}

bool ShapedLink::is_drawn(const InjectedFault& injected, const Packet& packet, Instant start) {
  const Fault& fault = injected.fault;
  if (fault.burst > 0s) {
    return is_in_burst(mix(seed_, injected.id), fault.burst, fault.share, start - injected.at);
  }
  const double weight = fault.by_size ? 1.0 * packet.size() / full_packet_bytes_ : 1;
  return random_.chance(weight * fault.share);
}

Passage ShapedLink::send_through_faults(const Packet& packet, Instant start) {
  Passage passage;
  Duration held_back{};
  bool lost = is_background(packet);  // It has had its effect once it has taken the link's time.
  for (const InjectedFault& injected : faults_) {
    if (!harms(injected, packet, start)) continue;
    if (!is_background(packet)) {
      ++packets_hit_[injected.id];
      data_packets_hit_[injected.id] += packet.carries_application_bytes();
    }
    switch (injected.fault.kind) {
      case FaultKind::kCorrupt:
        passage.flipped_bit = static_cast<int>(random_.below(8 * packet.size()));
        break;
      case FaultKind::kDuplicate:
        passage.copies = 2;
        break;
      case FaultKind::kReorder:
        held_back += injected.fault.delay;
        break;
      case FaultKind::kDegrade:
      case FaultKind::kBackground:
        break;  // The harm was the wait for the link.
      case FaultKind::kKill:
      case FaultKind::kPause:
        break;  // The link itself is sound: it is the switch at its end that takes nothing.
      default:
        lost = true;
    }
  }
  free_at_ = start + time_for(packet, start);
  passage.arrival = free_at_ + held_back;
  if (lost) passage.copies = 0;
  return passage;
}

Passage ShapedLink::send_between(const Packet& packet, Instant start, Instant end) {
  const Instant free_at = free_at_;
  Passage passage = send(packet, start);
  passage.arrival += end - std::exchange(free_at_, free_at);
  return passage;
}

Duration ShapedLink::time_for(const Packet& packet, Instant start) const {
  double share_of_rate = 1;
  for (const InjectedFault& injected : faults_) {
    if (injected.fault.kind == FaultKind::kDegrade && injected.is_active(start)) {
      share_of_rate *= injected.fault.share;
    }
  }
  return (rate_ * share_of_rate).time_for(packet.link_bytes());
}

double ShapedLink::capacity_between(Instant from, Instant to) const {
  double capacity = 1;
  for (const InjectedFault& injected : faults_) {
    const Duration overlap = std::min(to, injected.until) - std::max(from, injected.at);
    if (overlap <= 0s) continue;
    if (injected.fault.fails_links()) return 0;
    if (injected.fault.kind == FaultKind::kDegrade) {
      capacity *= 1 - (1 - injected.fault.share) * ratio(overlap, to - from);
    }
  }
  return capacity;
}

}  // namespace weft
