#include "core/health/link_watch.h"

#include <algorithm>

namespace weft {
namespace {

constexpr int kMostPatience = 32;
constexpr int kMemoryInSilences = 16;

}  // namespace

LinkWatch::LinkWatch(const Shape& shape, const Timing& timing, NodeId self, uint64_t incarnation,
                     Observer& observer, Instant now)
    : shape_(shape),
      timing_(timing),
      self_(self),
      table_(shape, timing, self, observer),
      keepalive_at_(now),
      deadline_(now) {
  for (Port port = 0; port < shape.ports(self); ++port) {
    const NodeId other = shape.neighbour(self, port);
    cables_.push_back({other, Neighbour(self, other, incarnation, table_, timing), now});
  }
}

void LinkWatch::receive(Port port, const Packet& packet, Instant now) {
  Cable& cable = cables_[port];
  const uint32_t before = table_.latest_change();
  const uint64_t incarnation = cable.neighbour.incarnation();
  if (!cable.neighbour.receive(packet, now)) return;
  if (cable.silent && cable.neighbour.incarnation() == incarnation) grow_patient(now);
  cable.heard_at = now;
  cable.silent = false;
  if (table_.latest_change() != before || cable.neighbour.has_news() || !informed_) wake_soon(now);
  deadline_ = std::min(deadline_, cable.neighbour.repeat_at());
}

void LinkWatch::set_light(Link link, bool lit, Instant now) {
  const bool outwards = link.from == self_;
  const Port port = shape_.port_towards(self_, outwards ? link.to : link.from);
  WEFT_CHECK(port != kNoPort);
  bool& dark = outwards ? cables_[port].dark_outwards : cables_[port].dark_inwards;
  if (dark == !lit) return;
  dark = !lit;

  // Both ends see the light go, and one event must not count as two relapses.
  const bool just_reported = table_.condition_of(link) == Condition::kDark &&
                             now - table_.changed_at(link) < timing_.probe_return;
  if (dark && !just_reported) table_.judge(link, Condition::kDark, 1, now);
  cables_[port].neighbour.greet();
  wake_soon(now);
}

void LinkWatch::expire(Instant now, const std::function<bool(Port)>& is_busy,
                       const std::function<void(Port, Packet)>& send) {
  if (now < deadline_) return;

  // A switch that was itself stalled knows nothing about who else was.
  const bool was_stalled = now - deadline_ > timing_.keepalive;
  const bool keepalive_due = now >= keepalive_at_;
  if (keepalive_due) keepalive_at_ = now + timing_.keepalive;
  deadline_ = keepalive_at_;

  if (now - mistaken_at_ > kMemoryInSilences * timing_.silence * patience_) patience_ = 1;
  const Duration silence = timing_.silence * patience_;

  for (Cable& cable : cables_) {
    if (cable.other.is_switch()) {
      if (was_stalled) cable.heard_at = now;
      if (keepalive_due) cable.neighbour.greet();
      // With the light gone the silence is explained, and the other direction may be sound.
      cable.silent |= now >= cable.heard_at + silence && !cable.dark_inwards;
      if (cable.dark_inwards) cable.heard_at = now;
      if (!cable.silent) deadline_ = std::min(deadline_, cable.heard_at + silence);
    }
    insist(cable, now);
  }

  const bool newly_informed = !informed_ && has_caught_up();
  informed_ |= newly_informed;
  for (Port port = 0; port < std::ssize(cables_); ++port) {
    Neighbour& neighbour = cables_[port].neighbour;
    if (newly_informed) neighbour.greet();
    // On a slow link, repeats that queue behind one another would soon be all that it carries.
    if (is_busy(port) && (neighbour.has_news() || neighbour.repeat_at() <= now)) {
      deadline_ = std::min(deadline_, now + timing_.notice_repeat / 4);
      continue;
    }
    while (auto notice = neighbour.transmit(informed_, now)) send(port, std::move(*notice));
    deadline_ = std::min(deadline_, neighbour.repeat_at());
  }
}

// A neighbour that was called silent was only slow. On a starved machine the notices of such
// mistakes make everyone slower still, so unless the bar rises the fabric never recovers.
void LinkWatch::grow_patient(Instant now) {
  if (now - mistaken_at_ < timing_.keepalive) return;
  patience_ = std::min(2 * patience_, kMostPatience);
  mistaken_at_ = now;
}

// What the switch can see for itself outranks any notice to the contrary.
void LinkWatch::insist(const Cable& cable, Instant now) {
  const auto at_least = [&](Link link, bool dark) {
    if (!dark && !cable.silent) return;
    const Condition seen = dark ? Condition::kDark : Condition::kSilent;
    if (table_.condition_of(link) < seen) table_.judge(link, seen, 1, now);
  };
  at_least({self_, cable.other}, cable.dark_outwards);
  at_least({cable.other, self_}, cable.dark_inwards);
}

// Hosts send nothing until their leaf says that it has caught up, so a leaf that has restarted must
// first hear from every spine that can be heard. Spines have nobody waiting on them.
bool LinkWatch::has_caught_up() const {
  return std::ranges::all_of(cables_, [](const Cable& cable) {
    return !cable.other.is_spine() || cable.neighbour.has_caught_up() || cable.silent ||
           cable.dark_inwards || cable.dark_outwards;
  });
}

}  // namespace weft
