#include "lab/soak/recabler.h"

#include <algorithm>

#include "core/control/leader_term.h"

namespace weft::soak {

LeaderTerm* Recabler::serving_term(Instant now) const {
  sim::SimulatedController& node = state_.fabric.controller();
  LeaderTerm* term = node.is_running() ? node.machine()->term(now) : nullptr;
  return term != nullptr && term->is_serving() ? term : nullptr;
}

void Recabler::look() {
  const std::vector<Recabling>& all = state_.plan.recablings;
  const auto next = std::ranges::upper_bound(all, state_.now(), {}, &Recabling::at);
  if (next == all.begin()) return;
  const Topology& due = std::prev(next)->topology;
  const Instant now = state_.fabric.now();
  state_.fabric.controller().at(now, [this, &due, now] {
    LeaderTerm* term = serving_term(now);
    if (term == nullptr || !due.version().is_after(term->topology().version())) return;
    WEFT_CHECK(term->set_topology(due, /*force=*/true, now));
  });
}

bool Recabler::is_done() const {
  if (state_.plan.recablings.empty()) return true;
  const LeaderTerm* term = serving_term(state_.fabric.now());
  return term != nullptr &&
         term->config().cabling == state_.plan.recablings.back().topology.version();
}

}  // namespace weft::soak
