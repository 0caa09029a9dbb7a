#pragma once

#include <algorithm>
#include <vector>

#include "core/base/time.h"
#include "lab/scenario/fault.h"

namespace weft {

// A fault placed on a driver's clock.
struct InjectedFault {
  int id = 0;
  Fault fault;
  Instant at;
  Instant until = kNever;

  // For a fault on a plane: its leaves, at one of which each of its cables ends.
  int first_leaf = 0;
  int leaves = 0;

  // The fault's own times count from `origin`.
  static InjectedFault of(int id, const Fault& fault, Instant origin) {
    return {id, fault, origin + fault.at, fault.until == kForever ? kNever : origin + fault.until};
  }

  bool is_active(Instant now) const { return at <= now && now < until; }

  // Whether it names this direction, the switch at either end of it, or its plane.
  bool covers(Link link) const {
    if (fault.node.is_plane()) {
      const int leaf = (link.from.is_leaf() ? link.from : link.to).index();
      return leaf >= first_leaf && leaf < first_leaf + leaves;
    }
    if (fault.node.is_switch()) return fault.node == link.from || fault.node == link.to;
    return std::ranges::find(fault.links, link) != fault.links.end();
  }

  bool takes_light() const {
    return fault.kind == FaultKind::kDown || fault.kind == FaultKind::kFlap;
  }

  bool is_dark(Instant now) const {
    if (!takes_light() || !is_active(now)) return false;
    return fault.kind == FaultKind::kDown || (now - at) / fault.period % 2 == 0;
  }

  // The first time after `now` at which is_dark() may change.
  Instant next_light_change(Instant now) const {
    if (!takes_light() || now >= until) return kNever;
    if (now < at) return at;
    if (fault.kind == FaultKind::kDown) return until;
    return std::min(until, at + ((now - at) / fault.period + 1) * fault.period);
  }
};

using InjectedFaults = std::vector<InjectedFault>;

}  // namespace weft
