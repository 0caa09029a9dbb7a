#include "lab/testbed/agent/freezer.h"

#include <algorithm>

namespace weft::testbed {

void Freezer::start(int id, const Fault& fault, Instant at,
                    const std::function<bool(NodeId)>& is_here) {
  for (const StarvedMachine& nodes : fault.starved) {
    if (std::ranges::none_of(nodes, is_here)) continue;
    Machine& machine = machines_[id].emplace_back();
    machine.fault = starvation_of(fault, nodes);
    machine.at = at;
    std::ranges::copy_if(nodes, std::back_inserter(machine.nodes_here), is_here);
    machine.timer.emplace(loop_, [this, &machine] { begin_spell(machine); });
    begin_spell(machine);
  }
}

void Freezer::stop(int id) {
  const auto found = machines_.find(id);
  if (found == machines_.end()) return;
  for (Machine& machine : found->second) set_frozen(machine, false);
  machines_.erase(found);
}

// Every agent uses the same seed, so that a rack freezes as one wherever its nodes run.
void Freezer::begin_spell(Machine& machine) {
  const Spell spell = spell_at(machine.fault, /*seed=*/0, clock_now() - machine.at);
  machine.timer->set(machine.at + spell.end);
  set_frozen(machine, spell.is_frozen);
}

void Freezer::set_frozen(Machine& machine, bool is_frozen) {
  if (std::exchange(machine.is_frozen, is_frozen) == is_frozen) return;
  for (const NodeId node : machine.nodes_here) {
    if ((freezes_[node] += is_frozen ? 1 : -1) == 0) freezes_.erase(node);
    changed_(node);
  }
}

}  // namespace weft::testbed
