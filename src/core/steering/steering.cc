#include "core/steering/steering.h"

#include <algorithm>

#include "core/wire/messages.h"

namespace weft {

Steering::Steering(const Settings& settings, const Timing& timing, HostId self, uint64_t seed,
                   Observer& observer, Instant now)
    : random_(seed),
      links_(settings.shape, timing, NodeId::host(self), observer),
      leaf_(NodeId::host(self), NodeId::leaf(settings.shape.leaf_of(self)), random_.next() | 1,
            links_, timing),
      routes_(settings.shape, self, links_),
      prober_(settings.shape, timing, routes_, links_, random_),
      paths_(settings, timing, self, links_, random_),
      loss_monitor_(settings.shape, timing, links_, routes_, paths_, prober_, random_, now),
      deadline_(now) {}

void Steering::receive(const Packet& packet, Instant now) {
  if (packet.kind == PacketKind::kNotice) {
    leaf_.receive(packet, now);
  } else if (packet.kind == PacketKind::kSuspicion) {
    // A verdict from an incomplete table could be outranked by an older one.
    if (has_caught_up()) prober_.test_link(Suspicion::from(packet).link, now);
  } else if (routes_.is_intact(packet)) {
    loss_monitor_.probe_returned(packet);
    prober_.probe_returned(packet, now);
  }
  stir(now);
}

std::optional<Packet> Steering::next_packet(Instant now) {
  std::optional<Packet> packet = leaf_.transmit(/*informed=*/true, now);
  if (!packet) {
    packet = loss_monitor_.transmit();
    if (packet) return packet;
    packet = prober_.transmit(now);
  }
  deadline_ = std::min({deadline_, leaf_.repeat_at(), prober_.deadline()});
  may_have_packet_ = packet.has_value();
  return packet;
}

void Steering::expire(Instant now) {
  if (now < deadline_) return;
  prober_.expire(now);
  loss_monitor_.expire(has_caught_up(), now);
  stir(now);
}

void Steering::patrol(Instant now) {
  loss_monitor_.patrol(now);
  may_have_packet_ = true;
  deadline_ = std::min(deadline_, loss_monitor_.deadline());
}

// Acts on whatever has changed, and works out the next deadline.
void Steering::stir(Instant now) {
  if (changes_followed_ != links_.latest_change()) {
    const std::vector<LinkState> changes = links_.changes_since(changes_followed_);
    for (const LinkState& state : changes) prober_.link_changed(state, now);
    paths_.follow(changes);
  }
  may_have_packet_ = true;
  deadline_ = std::min(prober_.deadline(), loss_monitor_.deadline());
  if (leaf_.repeat_at() > now) deadline_ = std::min(deadline_, leaf_.repeat_at());
}

}  // namespace weft
