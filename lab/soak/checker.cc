#include "lab/soak/checker.h"

#include <algorithm>

namespace weft::soak {

// Probes take an eighth of a link's nominal rate from each host that sends them, so a link that has
// been slowed enough drops some, and is then rightly found to lose packets.
bool loses_packets(const Fault& fault) {
  return fault.fails_links() || fault.kind == FaultKind::kLoss || fault.kind == FaultKind::kCorrupt;
}

bool harms(const Fault& fault, Link link) {
  const bool is_there =
      fault.node == link.from || fault.node == link.to || std::ranges::count(fault.links, link) > 0;
  return is_there && loses_packets(fault);
}

}  // namespace weft::soak
