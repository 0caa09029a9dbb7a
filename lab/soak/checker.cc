#include "lab/soak/checker.h"

#include <algorithm>

namespace weft::soak {

bool loses_packets(const Fault& fault) {
  return fault.fails_links() || fault.kind == FaultKind::kLoss || fault.kind == FaultKind::kCorrupt;
}

bool harms(const Fault& fault, Link link) {
  const bool is_there =
      fault.node == link.from || fault.node == link.to || std::ranges::count(fault.links, link) > 0;
  return is_there && loses_packets(fault);
}

bool slows(const Fault& fault, Link link) {
  return fault.kind == FaultKind::kDegrade && std::ranges::count(fault.links, link) > 0;
}

bool holds_back(const Plan& plan, const Fault& fault, Link link) {
  constexpr int kRoundTripsBorne = 10;
  return plan.survivor && fault.kind == FaultKind::kReorder &&
         fault.delay > kRoundTripsBorne * plan.round_trip &&
         std::ranges::count(fault.links, link) > 0;
}

bool has_detour(const Shape& shape, Link link, const std::function<bool(Link)>& is_sound) {
  if (link.touches_host()) return false;
  const bool is_up = link.to.is_spine();
  const Link up = is_up ? link : link.reversed();
  const auto passes = [&](Link crossed) { return is_sound(is_up ? crossed : crossed.reversed()); };
  const int plane = shape.plane_of(link);
  for (int leaf = shape.leaf_at(plane, 0); leaf < shape.leaf_at(plane + 1, 0); ++leaf) {
    for (int spine = shape.spine_at(plane, 0); spine < shape.spine_at(plane + 1, 0); ++spine) {
      if (leaf == up.from.index() || spine == up.to.index()) continue;
      if (passes(Link::down(up.to.index(), leaf)) && passes(Link::up(leaf, spine)) &&
          passes(Link::down(spine, up.from.index()))) {
        return true;
      }
    }
  }
  return false;
}

double least_rate(const Plan& plan, Link link, Duration from, Duration until) {
  // Faults compound only while they overlap, so the least rate is met as one of them begins.
  double least = 1;
  for (const Fault& latest : plan.scenario.faults) {
    const Duration time = std::clamp(latest.at, from, until);
    double share = 1;
    for (const Fault& fault : plan.scenario.faults) {
      if (slows(fault, link) && fault.at <= time && time <= fault.until) share *= fault.share;
    }
    least = std::min(least, share);
  }
  return least;
}

}  // namespace weft::soak
