// Broadcast, down a tree in which every host passes bytes on as they come.
//
// Number the hosts from the root, in leaf order, with D digits in base B. A host's parent has its
// last digit that is not 0 lowered by one. That takes at most D(B - 1) hops and has a host send at
// most DS bytes: from one chain for a large tensor (D = 1) to a binomial tree for a tiny one.

#include <cstdint>

#include "core/collective/operations/operations.h"
#include "core/collective/team.h"

namespace weft {
namespace {

int digits_for(int hosts, int base) {
  int digits = 0;
  for (int64_t reach = 1; reach < hosts; reach *= base) ++digits;
  return digits;
}

int quickest_base(const Costs& costs, uint64_t bytes, int hosts) {
  const auto cost = [&](int base) {
    return digits_for(hosts, base) * (bytes + (base - 1) * costs.latency_bytes);
  };
  int best = 2;
  for (int base = 3; base <= hosts; ++base) {
    if (cost(base) < cost(best)) best = base;
  }
  return best;
}

}  // namespace

Branch branch_of_broadcast(const Planning& planning) {
  const Team team = Team::in_leaf_order(planning.roster, planning.self);
  const int root = planning.collective.root;
  const int number =
      team.wrap(team.own_position() - team.position_of(planning.roster.member_of(root)));
  const int base = planning.chooser.choose(
      [&](const Costs& costs) { return quickest_base(costs, planning.bytes, team.size()); });

  // The place value of the last digit that is not 0; for the root, of the first digit.
  int worth = 1;
  while (worth * base < team.size() && number % (worth * base) == 0) worth *= base;

  Branch branch;
  if (number != 0) branch.parent = team.host(team.own_position() - worth);
  for (; worth > 0; worth /= base) {
    const bool digit_is_full = number / worth % base == base - 1;
    if (digit_is_full || number + worth >= team.size()) continue;
    branch.children.push_back(team.host(team.own_position() + worth));
  }
  return branch;
}

void plan_broadcast(const Planning& planning) {
  Builder& builder = planning.builder;
  const int root = planning.collective.root;
  const Branch branch = branch_of_broadcast(planning);
  Range onward{.length = planning.bytes};
  if (!branch.parent) {
    onward.from = input_at(0, planning.roster.local_index_of(root));
    Inlet local = builder.local_work();
    const auto copy_to = [&](Place to) {
      builder.add(local, Range{.length = planning.bytes, .from = onward.from, .to = to});
    };
    if (planning.collective.spares_root == 0) {
      copy_to(output_at(0));
    } else {
      for (const int rank : planning.own_ranks()) {
        if (rank != root) copy_to(output_at(0, planning.roster.local_index_of(rank)));
      }
    }
  } else {
    Inlet inlet = builder.inlet_from(*branch.parent);
    onward.from = output_at(0);
    onward.gates = {builder.add(inlet, Range{.length = planning.bytes, .to = output_at(0)})};
  }

  for (const HostId child : branch.children) {
    Outlet outlet = builder.outlet_to(child);
    builder.add(outlet, onward, 0);
  }
}

}  // namespace weft
