// All-gather. A host receives S bytes for each rank on another host, once for all its own ranks.
//
// Large: a ring in leaf order, in N - 1 steps. Small: the circulant pattern, in ceil(log2 N).

#include "core/collective/counts.h"
#include "core/collective/operations/operations.h"
#include "core/collective/patterns/patterns.h"

namespace weft {

void plan_all_gather(const Planning& planning) {
  const Parts parts(planning.collective, planning.roster);
  Dataflow flow(planning.builder, {});

  Inlet local = planning.builder.local_work();
  for (const int rank : planning.own_ranks()) {
    const Place input = input_at(0, planning.roster.local_index_of(rank));
    const Extent part = parts.of(rank);
    planning.builder.add(local,
                         Range{.length = part.length, .from = input, .to = output_at(part.offset)});
    flow.hold(part, input);
  }

  const Team team = Team::in_leaf_order(planning.roster, planning.self);
  const Partition blocks = parts.by_hosts(team);
  const int leaves = static_cast<int>(planning.roster.by_leaf().size());
  const bool use_ring = planning.chooser.choose([&](const Costs& costs) {
    return costs.ring_hides_latency(parts.total_bytes(), team.size(), leaves);
  });
  if (use_ring) {
    RingPattern(flow, team, blocks).all_gather();
  } else {
    circulant_all_gather(flow, team, blocks);
  }
}

}  // namespace weft
