// All-reduce. A host's ranks are reduced as their inputs are read, and the result is written to
// each of them, so only hosts take part. Each sends 2S(N - 1)/N bytes, but in recursive doubling.
//
// Two levels: the hosts sit in rows, which are the leaves if those are evenly filled. Each row
// reduce-scatters, the holders of each block all-reduce it across the rows, and each row gathers.
// With H hosts in a row, only 1/H of the bytes cross the spines.
//
// Leaders: a few neighbours send their tensors to the first of them, these leaders all-reduce by
// recursive doubling, and each hands the result back. That takes far fewer packets in all.

#include <algorithm>
#include <bit>
#include <set>
#include <vector>

#include "core/collective/operations/operations.h"
#include "core/collective/patterns/patterns.h"

namespace weft {
namespace {

using Rows = std::vector<std::vector<int>>;

// Recursive doubling sends everything in every round, but needs half the rounds.
bool doubling_is_quickest(const Costs& costs, int positions, uint64_t bytes) {
  const auto count = static_cast<unsigned>(positions);
  const uint64_t halvings = std::bit_width(count - 1);
  const uint64_t doublings = std::has_single_bit(count) ? halvings : halvings + 1;
  const uint64_t latency = costs.quiet.latency;
  return doublings * (bytes + latency) <= 2 * (bytes - bytes / positions + halvings * latency);
}

Algorithm choose_for_one_level(const Costs& costs, int positions, uint64_t bytes) {
  if (costs.ring_hides_latency(bytes, positions, positions)) return Algorithm::kRing;
  if (doubling_is_quickest(costs, positions, bytes)) return Algorithm::kRecursiveDoubling;
  return Algorithm::kCirculant;
}

// The longest row sets the time within rows, and the shortest the time across them. Keeping
// rounds inside leaves is worth a few percent of the bytes, and a latency each way.
bool are_even_enough(const Planning& planning, const Costs& costs, const Rows& rows) {
  constexpr double kMostExtraShare = 0.03;
  const auto [shortest, longest] = std::ranges::minmax_element(rows, {}, &std::vector<int>::size);
  const double within = 1 - 1.0 / longest->size();
  const double across = (1 - 1.0 / rows.size()) / shortest->size();
  const double extra_share = within + across - (1 - 1.0 / planning.roster.members());
  return (extra_share - kMostExtraShare) * planning.bytes <= costs.latency_bytes;
}

// The leaves, or else as many rows of nearly one length, cut from the hosts in leaf order.
Rows rows_for(const Planning& planning, const Costs& costs) {
  const Roster& roster = planning.roster;
  if (are_even_enough(planning, costs, roster.by_leaf())) return roster.by_leaf();

  const Team everyone = Team::in_leaf_order(roster, planning.self);
  Rows rows(roster.by_leaf().size());
  for (int position = 0; position < everyone.size(); ++position) {
    rows[position * rows.size() / everyone.size()].push_back(everyone.member(position));
  }
  return rows;
}

// Rows of different lengths cut the tensor differently, so a block may need several teams: one for
// each stretch of it that has a single holder in every row.
Extents stretches_of(const Rows& rows, Extent tensor, int slot_bytes) {
  std::set<int> lengths;
  for (const std::vector<int>& row : rows) lengths.insert(static_cast<int>(row.size()));
  std::set<uint64_t> cuts;
  for (const int length : lengths) {
    for (int block = 1; block <= length; ++block) {
      cuts.insert(block_start(tensor, block, length, slot_bytes));
    }
  }
  Extents stretches;
  uint64_t start = 0;
  for (const uint64_t cut : cuts) {
    if (cut > start) stretches.push_back({start, cut - start});
    start = cut;
  }
  return stretches;
}

void all_reduce_across_rows(const Planning& planning, Dataflow& flow, const Rows& rows,
                            const Extents& own_block) {
  const Extent tensor{0, planning.bytes};
  const int slot_bytes = flow.builder().slot_bytes();
  std::vector<int> positions(rows.size(), 0);

  for (const Extent stretch : stretches_of(rows, tensor, slot_bytes)) {
    const Algorithm algorithm = planning.chooser.choose([&](const Costs& costs) {
      return choose_for_one_level(costs, static_cast<int>(rows.size()), stretch.length);
    });
    const auto has_it = [&](Extent block) {
      return block.offset <= stretch.offset && stretch.offset < block.end();
    };
    if (std::ranges::none_of(own_block, has_it)) continue;

    std::vector<int> holders;
    for (size_t row = 0; row < rows.size(); ++row) {
      const auto end_of = [&](int position) {
        return block_start(tensor, position + 1, static_cast<int>(rows[row].size()), slot_bytes);
      };
      while (end_of(positions[row]) <= stretch.offset) ++positions[row];
      holders.push_back(rows[row][positions[row]]);
    }
    const Team team(planning.roster, std::move(holders), planning.self);
    run_on_one_level(algorithm, flow, team, stretch);
  }
}

void run_on_two_levels(const Planning& planning, Dataflow& flow) {
  const Rows rows =
      planning.chooser.choose([&](const Costs& costs) { return rows_for(planning, costs); });
  const int member = planning.roster.member_at(planning.self);
  const auto own_row = std::ranges::find_if(
      rows, [&](const std::vector<int>& row) { return std::ranges::count(row, member) > 0; });
  const Team row(planning.roster, *own_row, planning.self);
  const Partition blocks =
      in_whole_slots({0, planning.bytes}, row.size(), flow.builder().slot_bytes());
  const std::vector<bool> rings = planning.chooser.choose([&](const Costs& costs) {
    std::vector<bool> by_row;
    for (const std::vector<int>& each : rows) {
      by_row.push_back(costs.ring_hides_latency(planning.bytes, static_cast<int>(each.size()), 1));
    }
    return by_row;
  });
  const bool use_ring = rings[own_row - rows.begin()];

  if (use_ring) {
    RingPattern(flow, row, blocks).reduce_scatter(Outcome::kPartial);
  } else {
    circulant_reduce_scatter(flow, row, blocks, Outcome::kPartial);
  }
  all_reduce_across_rows(planning, flow, rows, blocks(row.own_position(), 1));
  if (use_ring) {
    RingPattern(flow, row, blocks).all_gather();
  } else {
    circulant_all_gather(flow, row, blocks);
  }
}

// The two-level algorithm crosses the spines in a phase of its own, which is slow where a leaf has
// more hosts than uplinks. A ring has no such phase, so there it wins even when latency limits it.
bool ring_beats_thin_uplinks(const Costs& costs, uint64_t bytes, int hosts, int leaves) {
  constexpr double kWorthHaving = 1.05;
  const double drag = 1 + 1.0 / costs.spines - static_cast<double>(leaves) / hosts;
  const double waiting = costs.lap_bytes(hosts, leaves) / static_cast<double>(bytes);
  return leaves > 1 && drag > kWorthHaving * std::max(waiting, 1.0);
}

void run_through_leaders(Dataflow& flow, const Team& team, Extent tensor, int hosts_per_leader) {
  Builder& builder = flow.builder();
  const int leader = team.own_position() / hosts_per_leader * hosts_per_leader;
  if (team.own_position() != leader) {
    Outlet outlet = builder.outlet_to(team.host(leader));
    Inlet inlet = builder.inlet_from(team.host(leader));
    flow.send(outlet, {tensor});
    flow.receive_result(inlet, {tensor});
    return;
  }
  const int end = std::min(leader + hosts_per_leader, team.size());
  for (int follower = leader + 1; follower < end; ++follower) {
    Inlet inlet = builder.inlet_from(team.host(follower));
    flow.receive_and_reduce(inlet, {tensor}, Outcome::kPartial);
  }
  run_on_one_level(Algorithm::kRecursiveDoubling, flow, team.one_in(hosts_per_leader), tensor);
  for (int follower = leader + 1; follower < end; ++follower) {
    Outlet outlet = builder.outlet_to(team.host(follower));
    flow.send(outlet, {tensor});
  }
}

// None if a ring over all hosts is the best on any count.
std::optional<SmallPlan> choose_the_best(const Planning& planning, const Costs& costs) {
  const int hosts = planning.roster.members();
  const int leaves = static_cast<int>(planning.roster.by_leaf().size());
  if (costs.ring_hides_latency(planning.bytes, hosts, leaves) ||
      ring_beats_thin_uplinks(costs, planning.bytes, hosts, leaves)) {
    return std::nullopt;
  }
  const bool is_small = planning.bytes <= costs.quiet.latency;
  const bool has_levels =
      leaves > 1 && leaves < hosts && are_even_enough(planning, costs, rows_for(planning, costs));
  if (is_small && costs.quiet.packet > 0) {
    return choose_small_plan(costs.quiet, planning.bytes, hosts, has_levels ? leaves : 1);
  }
  if (!is_small && has_levels) return SmallPlan{Algorithm::kTwoLevel};
  return SmallPlan{choose_for_one_level(costs, hosts, planning.bytes)};
}

void run_the_best(const Planning& planning, Dataflow& flow) {
  const Team everyone = Team::in_leaf_order(planning.roster, planning.self);
  const Extent tensor{0, planning.bytes};
  const std::optional<SmallPlan> best =
      planning.chooser.choose([&](const Costs& costs) { return choose_the_best(planning, costs); });
  if (!best) return run_on_one_level(Algorithm::kRing, flow, everyone, tensor);

  const SmallPlan& plan = *best;
  flow.builder().mark_layouts(mix(static_cast<uint64_t>(plan.algorithm), plan.hosts_per_leader));
  if (plan.algorithm == Algorithm::kTwoLevel) {
    run_on_two_levels(planning, flow);
  } else if (plan.hosts_per_leader > 1) {
    run_through_leaders(flow, everyone, tensor, plan.hosts_per_leader);
  } else {
    run_on_one_level(plan.algorithm, flow, everyone, tensor);
  }
}

}  // namespace

void run_on_one_level(Algorithm algorithm, Dataflow& flow, const Team& team, Extent extent) {
  const Partition blocks = in_whole_slots(extent, team.size(), flow.builder().slot_bytes());
  if (team.size() == 1) {
    flow.set_aside(extent);
    Inlet local = flow.builder().local_work();
    flow.deliver(local, extent, output_at(extent.offset));
  } else if (algorithm == Algorithm::kRing) {
    RingPattern ring(flow, team, blocks);
    ring.reduce_scatter(Outcome::kResult);
    ring.all_gather();
  } else if (algorithm == Algorithm::kHalvingDoubling) {
    halving_doubling(flow, team, extent);
  } else if (algorithm == Algorithm::kRecursiveDoubling) {
    recursive_doubling(flow, team, extent);
  } else {
    circulant_reduce_scatter(flow, team, blocks, Outcome::kResult);
    circulant_all_gather(flow, team, blocks);
  }
}

void plan_all_reduce(const Planning& planning) {
  Dataflow flow(planning.builder,
                {.landing = planning.chooser.landing_limit(), .partials_in_output = true});
  const Extent tensor{0, planning.bytes};
  flow.hold(tensor, input_at(0));

  const Algorithm algorithm = planning.collective.algorithm;
  if (algorithm == Algorithm::kAuto || algorithm == Algorithm::kAutoFixed) {
    run_the_best(planning, flow);
  } else if (algorithm == Algorithm::kTwoLevel) {
    run_on_two_levels(planning, flow);
  } else {
    run_on_one_level(algorithm, flow, Team::in_rank_order(planning.roster, planning.self), tensor);
  }
}

}  // namespace weft
