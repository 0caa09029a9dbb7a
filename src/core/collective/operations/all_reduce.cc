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
#include <vector>

#include "core/collective/operations/operations.h"
#include "core/collective/patterns/patterns.h"

namespace weft {
namespace {

using Rows = std::vector<std::vector<int>>;

// Recursive doubling sends everything in every round, but needs half the rounds.
bool doubling_is_quickest(const Planning& planning, int positions, uint64_t bytes) {
  const auto count = static_cast<unsigned>(positions);
  const uint64_t halvings = std::bit_width(count - 1);
  const uint64_t doublings = std::has_single_bit(count) ? halvings : halvings + 1;
  const uint64_t latency = planning.quiet.latency;
  return doublings * (bytes + latency) <= 2 * (bytes - bytes / positions + halvings * latency);
}

Algorithm choose_for_one_level(const Planning& planning, int positions, uint64_t bytes) {
  if (planning.ring_hides_latency(bytes, positions, positions)) return Algorithm::kRing;
  if (doubling_is_quickest(planning, positions, bytes)) return Algorithm::kRecursiveDoubling;
  return Algorithm::kCirculant;
}

// The longest row sets the time within rows, and the shortest the time across them. Keeping
// rounds inside leaves is worth a few percent of the bytes, and a latency each way.
bool are_even_enough(const Planning& planning, const Rows& rows) {
  constexpr double kMostExtraShare = 0.03;
  const auto [shortest, longest] = std::ranges::minmax_element(rows, {}, &std::vector<int>::size);
  const double within = 1 - 1.0 / longest->size();
  const double across = (1 - 1.0 / rows.size()) / shortest->size();
  const double extra_share = within + across - (1 - 1.0 / planning.roster.members());
  return (extra_share - kMostExtraShare) * planning.bytes <= planning.latency_bytes;
}

// The leaves, or else as many rows of nearly one length, cut from the hosts in leaf order.
Rows rows_for(const Planning& planning) {
  const Roster& roster = planning.roster;
  if (are_even_enough(planning, roster.by_leaf())) return roster.by_leaf();

  const Team everyone = Team::in_leaf_order(roster, planning.self);
  Rows rows(roster.by_leaf().size());
  for (int position = 0; position < everyone.size(); ++position) {
    rows[position * rows.size() / everyone.size()].push_back(everyone.member(position));
  }
  return rows;
}

// Rows of different lengths cut the tensor differently, so a block may need several teams: one for
// each stretch of it that has a single holder in every row.
void all_reduce_across_rows(const Planning& planning, Dataflow& flow, const Rows& rows,
                            Extent block) {
  const Extent tensor{0, planning.bytes};
  const int slot_bytes = flow.builder().slot_bytes();
  std::vector<int> positions(rows.size(), 0);

  for (uint64_t start = block.offset; start < block.end();) {
    std::vector<int> holders;
    uint64_t end = block.end();
    for (size_t row = 0; row < rows.size(); ++row) {
      const auto end_of = [&](int position) {
        return block_start(tensor, position + 1, static_cast<int>(rows[row].size()), slot_bytes);
      };
      while (end_of(positions[row]) <= start) ++positions[row];
      holders.push_back(rows[row][positions[row]]);
      end = std::min(end, end_of(positions[row]));
    }
    const Team team(planning.roster, std::move(holders), planning.self);
    const Extent stretch{start, end - start};
    run_on_one_level(choose_for_one_level(planning, team.size(), stretch.length), flow, team,
                     stretch);
    start = end;
  }
}

void run_on_two_levels(const Planning& planning, Dataflow& flow, const Rows& rows) {
  const int member = planning.roster.member_at(planning.self);
  const auto own_row = std::ranges::find_if(
      rows, [&](const std::vector<int>& row) { return std::ranges::count(row, member) > 0; });
  const Team row(planning.roster, *own_row, planning.self);
  const Partition blocks =
      in_whole_slots({0, planning.bytes}, row.size(), flow.builder().slot_bytes());
  const bool use_ring = planning.ring_hides_latency(planning.bytes, row.size(), 1);

  if (use_ring) {
    RingPattern(flow, row, blocks).reduce_scatter(Outcome::kPartial);
  } else {
    circulant_reduce_scatter(flow, row, blocks, Outcome::kPartial);
  }
  for (const Extent block : blocks(row.own_position(), 1)) {
    all_reduce_across_rows(planning, flow, rows, block);
  }
  if (use_ring) {
    RingPattern(flow, row, blocks).all_gather();
  } else {
    circulant_all_gather(flow, row, blocks);
  }
}

// The two-level algorithm crosses the spines in a phase of its own, which is slow where a leaf has
// more hosts than uplinks. A ring has no such phase, so there it wins even when latency limits it.
bool ring_beats_thin_uplinks(const Planning& planning, int hosts, int leaves) {
  constexpr double kWorthHaving = 1.05;
  const double drag = 1 + 1.0 / planning.spines - static_cast<double>(leaves) / hosts;
  const double waiting = planning.lap_bytes(hosts, leaves) / static_cast<double>(planning.bytes);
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

void run_the_best(const Planning& planning, Dataflow& flow) {
  const Roster& roster = planning.roster;
  const Team everyone = Team::in_leaf_order(roster, planning.self);
  const Extent tensor{0, planning.bytes};
  const int leaves = static_cast<int>(roster.by_leaf().size());
  if (planning.ring_hides_latency(planning.bytes, everyone.size(), leaves) ||
      ring_beats_thin_uplinks(planning, everyone.size(), leaves)) {
    return run_on_one_level(Algorithm::kRing, flow, everyone, tensor);
  }

  const bool is_small = planning.bytes <= planning.quiet.latency;
  const Rows rows = rows_for(planning);
  const bool has_levels = leaves > 1 && leaves < everyone.size() && are_even_enough(planning, rows);
  SmallPlan plan{choose_for_one_level(planning, everyone.size(), planning.bytes)};
  if (is_small && planning.quiet.packet > 0) {
    plan =
        choose_small_plan(planning.quiet, planning.bytes, everyone.size(), has_levels ? leaves : 1);
  } else if (!is_small && has_levels) {
    plan = {Algorithm::kTwoLevel};
  }
  flow.builder().note_choice(mix(static_cast<uint64_t>(plan.algorithm), plan.hosts_per_leader));

  if (plan.algorithm == Algorithm::kTwoLevel) {
    run_on_two_levels(planning, flow, rows);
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
                {.landing_bytes = planning.landing_bytes(), .partials_in_output = true});
  const Extent tensor{0, planning.bytes};
  flow.hold(tensor, input_at(0));

  const Algorithm algorithm = planning.collective.algorithm;
  if (algorithm == Algorithm::kAuto || algorithm == Algorithm::kAutoFixed) {
    run_the_best(planning, flow);
  } else if (algorithm == Algorithm::kTwoLevel) {
    run_on_two_levels(planning, flow, rows_for(planning));
  } else {
    run_on_one_level(algorithm, flow, Team::in_rank_order(planning.roster, planning.self), tensor);
  }
}

}  // namespace weft
