// Reduce-scatter. A host sends S bytes for each rank on another host.
//
// Small: the circulant pattern, in ceil(log2 N) rounds. Large: N - 1 steps, in each of which a host
// sends another its ranks' parts. A ring would need scratch for nearly the whole input, since the
// output is too small for its partials; this needs only as much as the output.

#include "core/collective/operations/operations.h"
#include "core/collective/patterns/patterns.h"

namespace weft {
namespace {

void reduce_in_rounds(const Planning& planning, const Team& team) {
  const uint64_t part = planning.bytes;
  Dataflow flow(planning.builder, {.landing = planning.chooser.landing_limit()});
  flow.hold({0, part * planning.roster.ranks()}, input_at(0));
  circulant_reduce_scatter(flow, team, by_ranks(planning.roster, team, part), Outcome::kPartial);

  Inlet local = planning.builder.local_work();
  for (const int rank : planning.own_ranks()) {
    flow.deliver(local, {rank * part, part}, output_at(0, planning.roster.local_index_of(rank)));
  }
}

void reduce_pair_by_pair(const Planning& planning, const Team& team) {
  Builder& builder = planning.builder;
  const uint64_t part = planning.bytes;
  const std::span<const int> own_ranks = planning.own_ranks();

  // Each running total moves to and fro between the output and scratch, and ends in the output.
  struct Total {
    Place place;
    Gate gate;
    Place spare;
  };
  std::vector<Total> totals;
  for (const int rank : own_ranks) {
    totals.push_back({.place = input_at(rank * part),
                      .spare = team.size() > 2 ? builder.allocate_scratch(part) : Place{}});
  }

  for (int shift = 1; shift < team.size(); ++shift) {
    Outlet outlet = builder.outlet_to(team.host(team.own_position() + shift));
    for (const int rank : planning.roster.ranks_of(team.member(team.own_position() + shift))) {
      builder.add(outlet, Range{.length = part, .from = input_at(rank * part)}, rank * part);
    }

    Inlet inlet = builder.inlet_from(team.host(team.own_position() - shift));
    const int steps_left = team.size() - 1 - shift;
    for (size_t local = 0; local < totals.size(); ++local) {
      Total& total = totals[local];
      const Place to = steps_left % 2 == 0 ? output_at(0, local) : total.spare;
      total.gate = builder.add(inlet,
                               Range{.length = part,
                                     .completes_reduction = steps_left == 0,
                                     .with = total.place,
                                     .to = to,
                                     .gates = {total.gate}},
                               own_ranks[local] * part);
      total.place = to;
    }
  }
}

}  // namespace

void plan_reduce_scatter(const Planning& planning) {
  const Team team = Team::in_leaf_order(planning.roster, planning.self);
  const uint64_t block_bytes = planning.bytes * planning.roster.ranks() / team.size();
  // Each step waits for the last through a grant, and so must last longer than a round trip.
  const bool is_large = planning.chooser.choose([&](const Costs& costs) {
    return team.size() > 1 && block_bytes >= 2 * costs.latency_bytes;
  });
  if (is_large) {
    reduce_pair_by_pair(planning, team);
  } else {
    reduce_in_rounds(planning, team);
  }
}

}  // namespace weft
