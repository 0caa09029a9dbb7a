// All-reduce. A host's ranks are reduced as their inputs are read, and the result is written to
// each of them, so only hosts take part. Each sends 2S(N - 1)/N bytes, but in recursive doubling.
//
// Most tensors go by two_level_all_reduce.cc. A small one goes in rounds, which take fewer streams.
//
// Leaders: a few neighbours send their tensors to the first of them, these leaders all-reduce by
// recursive doubling, and each hands the result back. That takes far fewer packets in all.

#include <algorithm>
#include <bit>
#include <vector>

#include "core/collective/guard_bits.h"
#include "core/collective/operations/operations.h"
#include "core/collective/patterns/patterns.h"

namespace weft {
namespace {

// Recursive doubling sends everything in every round, but needs half the rounds.
bool doubling_is_quickest(const Costs& costs, int positions, uint64_t bytes) {
  const auto count = static_cast<unsigned>(positions);
  const uint64_t halvings = std::bit_width(count - 1);
  const uint64_t doublings = std::has_single_bit(count) ? halvings : halvings + 1;
  const uint64_t latency = costs.quiet.latency;
  return doublings * (bytes + latency) <= 2 * (bytes - bytes / positions + halvings * latency);
}

Algorithm choose_for_one_level(const Costs& costs, int positions, uint64_t bytes) {
  if (doubling_is_quickest(costs, positions, bytes)) return Algorithm::kRecursiveDoubling;
  return Algorithm::kCirculant;
}

// Equal leaves each reduce-scatter, the holders of a block all-reduce it, and each leaf gathers.
void run_leaf_by_leaf(const Planning& planning, Dataflow& flow) {
  const Team leaf = Team::of_leaf(planning.roster, planning.self);
  const Team column = Team::of_column(planning.roster, planning.self);
  const int width = leaf.size();

  const int slot_bytes = flow.builder().slot_bytes();
  const Partition blocks = in_whole_slots({0, planning.bytes}, width, slot_bytes);
  const Algorithm across = planning.chooser.choose([&](const Costs& costs) {
    const uint64_t block =
        std::min(planning.bytes, round_up(divide_up(planning.bytes, width), slot_bytes));
    return choose_for_one_level(costs, column.size(), block);
  });
  circulant_reduce_scatter(flow, leaf, blocks, Outcome::kPartial);
  for (const Extent own : blocks(leaf.own_position(), 1)) {
    run_on_one_level(across, flow, column, own);
  }
  circulant_all_gather(flow, leaf, blocks);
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

// How many leaves run_leaf_by_leaf() would have, or 1 if it does not suit them.
int equal_leaves(const Roster& roster) {
  const auto leaves = static_cast<int>(roster.by_leaf().size());
  const auto is_full = [&](const std::vector<int>& leaf) {
    return leaf.size() > 1 && std::ssize(leaf) * leaves == roster.members();
  };
  return std::ranges::all_of(roster.by_leaf(), is_full) ? leaves : 1;
}

// Two ranks' sum is rounded once in any form, and a large one is much quicker in the narrow.
unsigned widening_of_partials(const Planning& planning) {
  const bool is_one_addition =
      planning.roster.ranks() == 2 && planning.collective.reduction == Reduction::kSum;
  return is_one_addition && planning.bytes > kMostBytesWidened
             ? 0
             : widening_for_rounds(planning.collective);
}

// None if owners had better take their inputs directly.
std::optional<SmallPlan> choose_rounds(const Planning& planning, const Costs& costs) {
  // Two levels take about so many latencies, with the opening of their streams.
  constexpr int kLatenciesOfTwoLevels = 5;
  constexpr int kManyLeaves = 128;
  const unsigned widening = widening_of_partials(planning);
  if (widening > 0 && planning.bytes > kMostBytesWidened) return std::nullopt;
  const uint64_t bytes = planning.bytes << widening;
  const bool is_small = bytes <= costs.quiet.latency;
  const int hosts = planning.roster.members();
  const int leaves = equal_leaves(planning.roster);
  const bool has_slot_for_each = std::cmp_greater_equal(bytes / costs.quiet.slot_bytes, hosts);

  if (planning.collective.algorithm == Algorithm::kTwoLevel) {
    if (is_small && leaves > 1 && !has_slot_for_each) return SmallPlan{Algorithm::kTwoLevel};
    return std::nullopt;
  }
  // A ring of two is direct as well, and reduces as the bytes arrive, with no scratch.
  if (hosts == 2 && widening == 0 && !is_small) {
    const bool is_long =
        costs.ring_hides_latency(bytes, hosts, static_cast<int>(planning.roster.by_leaf().size()));
    return SmallPlan{is_long ? Algorithm::kRing : Algorithm::kRecursiveDoubling};
  }
  const auto or_exchanges = [&](const SmallPlan& usual) {
    return exchanges_if_quicker(usual, costs.quiet, bytes, hosts, leaves);
  };
  if (costs.quiet.packet > 0) {
    if (is_small) return or_exchanges(choose_small_plan(costs.quiet, bytes, hosts, leaves));
    // Where packets are dear, a stream to every host of the leaf needs several to pay for itself.
    if (leaves > 1 && !has_slot_for_each) return SmallPlan{Algorithm::kTwoLevel};
  }
  // The owner of a single slot would take it from every leaf in turn, and send it to each. On
  // hundreds of leaves that outlasts both the tensor and the rounds that it saves.
  const uint64_t through_column = 2ULL * leaves * costs.quiet.slot_bytes;
  if (!is_small && widening == 0 &&
      through_column > std::max(bytes, kLatenciesOfTwoLevels * costs.latency_bytes) &&
      leaves >= kManyLeaves) {
    return SmallPlan{Algorithm::kTwoLevel};
  }
  if (!is_small || (has_slot_for_each && hosts > 1 << kLatenciesOfTwoLevels)) return std::nullopt;
  return or_exchanges({choose_for_one_level(costs, hosts, bytes)});
}

void run_ring(const Planning& planning, Dataflow& flow, const Team& team) {
  const Collective& call = planning.collective;
  std::vector<unsigned> guard_bits;
  if (call.element == Element::kFloat32 && is_total(call.reduction) && team.size() > 3) {
    guard_bits = guard_bits_in_ring(team.size());
    planning.builder.allocate_guard_bytes(call.count);
  }
  RingPattern ring(flow, team,
                   in_whole_slots({0, planning.bytes}, team.size(), planning.builder.slot_bytes()));
  ring.reduce_scatter(guard_bits);
  ring.all_gather();
}

// A call ends when its last packets have been acknowledged, which takes half as long within a rack.
// So columns go first.
void run_exchanges(const Planning& planning, Dataflow& flow, const Team& team,
                   const SmallPlan& plan) {
  const auto among = [&](const Team& some, Outcome outcome) {
    exchanges(flow, some, {0, planning.bytes}, plan.hosts_in_exchange, outcome);
  };
  if (plan.algorithm != Algorithm::kTwoLevel) return among(team, Outcome::kResult);
  among(Team::of_column(planning.roster, planning.self), Outcome::kPartial);
  among(Team::of_leaf(planning.roster, planning.self), Outcome::kResult);
}

void run_in_rounds(const Planning& planning, const Team& team, const SmallPlan& plan) {
  Dataflow flow(planning.builder,
                {.landing = planning.chooser.landing_limit(),
                 .partials_in_output = true,
                 .widening = team.size() > 1 ? widening_of_partials(planning) : 0});
  const Extent tensor{0, planning.bytes};
  flow.hold(tensor, input_at(0));
  if (plan.hosts_in_exchange > 0) {
    run_exchanges(planning, flow, team, plan);
  } else if (plan.algorithm == Algorithm::kTwoLevel) {
    run_leaf_by_leaf(planning, flow);
  } else if (plan.algorithm == Algorithm::kRing && team.size() > 1) {
    run_ring(planning, flow, team);
  } else if (plan.hosts_per_leader > 1) {
    run_through_leaders(flow, team, tensor, plan.hosts_per_leader);
  } else {
    run_on_one_level(plan.algorithm, flow, team, tensor);
  }
}

}  // namespace

void run_on_one_level(Algorithm algorithm, Dataflow& flow, const Team& team, Extent extent) {
  const Partition blocks = in_whole_slots(extent, team.size(), flow.builder().slot_bytes());
  if (team.size() == 1) {
    flow.set_aside(extent);
    Inlet local = flow.builder().local_work();
    flow.deliver(local, extent, output_at(extent.offset));
  } else if (algorithm == Algorithm::kHalvingDoubling) {
    halving_doubling(flow, team, extent);
  } else if (algorithm == Algorithm::kRecursiveDoubling) {
    recursive_doubling(flow, team, extent);
  } else {
    circulant_reduce_scatter(flow, team, blocks, Outcome::kResult);
    circulant_all_gather(flow, team, blocks);
  }
}

// Ranks that come back under an old group id are refused by the first receivers of those before
// them. Two plans might have none in common, and each end in success with one of the two inputs. So
// every plan has a stream to the host's sponsor (see Relief), if only of a token.
void plan_stream_to_sponsor(const Planning& planning, const Relief& relief) {
  Builder& builder = planning.builder;
  const Team team = Team::in_leaf_order(planning.roster, planning.self);
  const int own = team.own_position();
  const HostId sponsor = team.host(relief.sponsor_of(own, team.size()));
  builder.set_sponsor(sponsor);
  if (!builder.sends_to(sponsor)) {
    Outlet outlet{{sponsor}};
    builder.add(outlet, Range{.length = kTokenBytes, .from = builder.allocate_scratch(kTokenBytes)},
                0);
  }
  for (int other = own - 1; relief.sponsor_of(team.wrap(other), team.size()) == own; --other) {
    if (builder.receives_from(team.host(other))) continue;
    Inlet inlet{{team.host(other)}};
    builder.add(inlet, Range{.length = kTokenBytes, .to = builder.allocate_scratch(kTokenBytes)});
  }
}

bool usually_takes_two_levels(const Planning& planning) {
  return planning.chooser.choose(
      [&](const Costs& costs) { return !choose_rounds(planning, costs); });
}

void plan_all_reduce(const Planning& planning) {
  const Roster& roster = planning.roster;
  const Algorithm algorithm =
      roster.members() > 1 ? planning.collective.algorithm : Algorithm::kRing;
  if (!chooses_by_size(algorithm) && algorithm != Algorithm::kTwoLevel) {
    return run_in_rounds(planning, Team::in_rank_order(roster, planning.self), {algorithm});
  }
  const std::optional<SmallPlan> small =
      planning.chooser.choose([&](const Costs& costs) { return choose_rounds(planning, costs); });
  if (!small) return plan_two_levels(planning, {});
  run_in_rounds(planning, Team::in_leaf_order(roster, planning.self), *small);
}

}  // namespace weft
