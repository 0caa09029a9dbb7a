#include "lab/network/background_traffic.h"

#include <algorithm>

namespace weft {

Packet background_packet(const Settings& settings) {
  Packet packet;
  packet.kind = PacketKind::kData;
  packet.hop_limit = 0;
  packet.length = static_cast<uint16_t>(settings.payload_bytes);
  return packet;
}

BackgroundTraffic::BackgroundTraffic(const Settings& settings, NodeId self, uint64_t seed)
    : shape_(settings.shape),
      self_(self),
      seed_(mix(seed, self.bits())),
      packet_(background_packet(settings)),
      packet_time_(settings.link_rate.time_for(packet_.link_bytes())) {}

void BackgroundTraffic::set_faults(const InjectedFaults& faults) {
  sources_.clear();
  for (const InjectedFault& injected : faults) {
    const Fault& fault = injected.fault;
    const int id = injected.id;
    if (fault.kind != FaultKind::kBackground) continue;
    for (const Link link : fault.links) {
      if (link.from != self_) continue;
      const Instant from = std::max(injected.at, last_taken_);
      Source source{.port = shape_.port_towards(self_, link.to),
                    .until = injected.until,
                    .mean_gap = scaled(packet_time_, 1 / fault.share),
                    .random = Random(mix(mix(seed_, id), from.time_since_epoch().count())),
                    .next = from};
      for (const InjectedFault& other : faults) {
        const bool goes_first =
            other.fault.kind == FaultKind::kDegrade ||
            (other.fault.kind == FaultKind::kBackground && self_.is_host() && other.id < id);
        if (goes_first && other.covers(link)) source.slowdowns.push_back(other);
      }
      source.step();
      sources_.push_back(source);
    }
  }
  find_next_arrival();
}

double BackgroundTraffic::Source::share_of_rate() const {
  double share = 1;
  for (const InjectedFault& slowdown : slowdowns) {
    if (!slowdown.is_active(next)) continue;
    const Fault& fault = slowdown.fault;
    share *= fault.kind == FaultKind::kDegrade ? fault.share : 1 - fault.share;
  }
  return share;
}

// A Poisson process of which each arrival is kept by chance is a slower Poisson process.
void BackgroundTraffic::Source::step() {
  do {
    next += scaled(mean_gap, exponential(random));
    // Behind a source that fills the link, no arrival would be kept however many were drawn.
    for (const InjectedFault& other : slowdowns) {
      const bool fills = other.fault.kind == FaultKind::kBackground && other.fault.share == 1;
      if (fills && other.is_active(next)) next = other.until;
    }
  } while (next < until && !slowdowns.empty() && !random.chance(share_of_rate()));
}

Port BackgroundTraffic::take() {
  Source& source = *std::ranges::min_element(sources_, {}, &Source::due);
  last_taken_ = source.next;
  source.step();
  find_next_arrival();
  return source.port;
}

void BackgroundTraffic::find_next_arrival() {
  next_arrival_ = kNever;
  for (const Source& source : sources_) next_arrival_ = std::min(next_arrival_, source.due());
}

}  // namespace weft
