#include "core/node/side_lane.h"

#include <utility>

namespace weft {

SideLane::SideLane(const Settings& settings, HostId self, int number, uint64_t seed,
                   const LinkTable& links, const Freshness& freshness)
    : settings_(settings),
      self_(self),
      number_(number),
      freshness_(freshness),
      link_timing_(settings),
      timing_(Timing::for_lane(settings, link_timing_)),
      random_(mix(seed, 1)),
      paths_(settings, link_timing_, self, links, random_),
      transport_(settings, timing_, self, mix(seed, 2), *this, *this) {}

void SideLane::receive(const Packet& packet, Instant now, Instant arrived_at) {
  if (packet.lane != number_ || !packet.is_from_a_host_for(self_, settings_.shape.hosts())) return;
  if (Freshness::is_dated(packet.kind)) {
    news_.dated_packets.push_back(packet.with_own_payload());
  } else {
    transport_.receive(packet, advance_to(now), arrived_at);
  }
}

std::optional<Packet> SideLane::transmit(Instant now, Instant start) {
  if (advance_to(now) > lease_) return std::nullopt;
  std::optional<Packet> packet = transport_.transmit(now_, start);
  if (!packet) return packet;
  packet->lane = static_cast<uint8_t>(number_);
  if (traffic_ != nullptr) traffic_->count(*packet);
  if (Freshness::is_dated(packet->kind)) freshness_.stamp(*packet, now_);
  return packet;
}

bool SideLane::has_urgent_news() {
  while (auto completion = transport_.take_completion()) {
    news_.completions.push_back(std::move(*completion));
  }
  return !news_.dated_packets.empty() || !news_.troubles.empty() || !news_.completions.empty();
}

LaneNews SideLane::take_news() {
  news_.advances = transport_.take_advances();
  news_.counters = transport_.counters();
  return std::exchange(news_, {});
}

}  // namespace weft
