// Reduce-scatter and reduce. Each host owns a block of the tensor, and comes to hold its reduction.
//
// Small: the circulant pattern, in ceil(log2 N) rounds. Large: every host sends each other host its
// block, which that one reduces all at once. On several racks, see reduce_scatter_by_racks.cc.
//
// In a reduce-scatter a block is the parts of the host's ranks. In a reduce the owners pass their
// results on to the root.

#include <algorithm>
#include <vector>

#include "core/collective/collector.h"
#include "core/collective/counts.h"
#include "core/collective/operations/operations.h"
#include "core/collective/patterns/patterns.h"

namespace weft {
namespace {

// A stretch of this host's block, where its result goes, and the gate that opens as it does.
struct ScatterTarget {
  Extent extent;
  Place to;
  Gate gate;
};
using Targets = std::vector<ScatterTarget>;

struct Ownership {
  const Team& team;
  Partition blocks;
  uint64_t total_bytes = 0;
  uint64_t block_bytes = 0;  // Of a large one. The same on every host.
  Targets own;
};

Targets reduce_in_rounds(const Planning& planning, const Ownership& ownership) {
  const Team& team = ownership.team;
  Dataflow flow(planning.builder,
                {.landing = planning.chooser.landing_limit(),
                 .widening = team.size() > 1 ? widening_for_rounds(planning.collective) : 0});
  flow.hold({0, ownership.total_bytes}, input_at(0));
  circulant_reduce_scatter(flow, team, ownership.blocks, Outcome::kPartial);

  Inlet local = planning.builder.local_work();
  Targets targets = ownership.own;
  for (ScatterTarget& target : targets) target.gate = flow.deliver(local, target.extent, target.to);
  return targets;
}

void send_blocks(const Planning& planning, const Ownership& ownership) {
  const Team& team = ownership.team;
  const unsigned widening = input_widening(planning);
  for (int shift = 1; shift < team.size(); ++shift) {
    Outlet outlet = planning.builder.outlet_to(team.host(team.own_position() + shift));
    for (const auto& [offset, length] : ownership.blocks(team.own_position() + shift, 1)) {
      const Range range{
          .length = length << widening, .widening = widening, .from = input_at(offset)};
      planning.builder.add(outlet, range, offset);
    }
  }
}

Targets collect_own_block(const Planning& planning, const Ownership& ownership) {
  const Team& team = ownership.team;
  Builder& builder = planning.builder;
  Targets pieces;
  uint64_t own_bytes = 0;
  std::vector<uint64_t> bytes_in_lane(builder.lanes());
  for (const ScatterTarget& target : ownership.own) {
    own_bytes += round_up(target.extent.length, builder.slot_bytes());
    for (uint64_t at = 0; at < target.extent.length; at += pieces.back().extent.length) {
      const uint64_t origin = target.extent.offset + at;
      const uint64_t length =
          builder.stripes().first_cut(origin, target.extent.length - at, builder.slot_bytes());
      pieces.push_back({{origin, length}, target.to + at});
      bytes_in_lane[builder.stripes().lane_of(origin)] += length;
    }
  }
  uint64_t scratch = Collector::scratch_for(own_bytes, team.size());
  // A host that owns most of an uneven tensor would go round so little too many times.
  if (planning.collective.counts.empty()) scratch = std::min(scratch, ownership.total_bytes);
  std::vector<Collector> collectors;
  collectors.reserve(bytes_in_lane.size());
  for (const uint64_t bytes : bytes_in_lane) {
    collectors.emplace_back(builder, bytes, scratch / builder.lanes() / team.size(),
                            input_widening(planning));
  }

  std::vector<Inlet> inlets(team.size());
  std::vector<Collector::Operand> operands;
  for (int position = 0; position < team.size(); ++position) {
    inlets[position] = builder.inlet_from(team.host(position));
    operands.push_back(
        Collector::Operand{static_cast<int>(planning.roster.ranks_of(team.member(position)).size()),
                           &inlets[position]});
  }
  Collector::Operand& own = operands[team.own_position()];
  own.inlet = nullptr;
  for (auto& [extent, to, gate] : pieces) {
    own.place = input_at(extent.offset);
    gate = collectors[builder.stripes().lane_of(extent.offset)].reduce(extent, operands, to);
  }
  return pieces;
}

// Returns this host's targets with their gates, perhaps cut smaller.
Targets reduce_blocks(const Planning& planning, const Ownership& ownership) {
  const uint64_t block_bytes = ownership.block_bytes;
  // Rounds that must be widened have more bytes, and pay only while packets are not full.
  const bool is_dear_in_rounds =
      widening_for_rounds(planning.collective) > input_widening(planning) &&
      (std::cmp_greater(block_bytes, planning.builder.slot_bytes()) ||
       ownership.total_bytes > kMostBytesWidened);
  const bool is_large = planning.chooser.choose([&](const Costs& costs) {
    return ownership.team.size() > 1 &&
           (is_dear_in_rounds || block_bytes >= 2 * costs.latency_bytes);
  });
  if (!is_large) return reduce_in_rounds(planning, ownership);
  send_blocks(planning, ownership);
  return collect_own_block(planning, ownership);
}

}  // namespace

void plan_reduce_scatter(const Planning& planning) {
  if (plan_reduce_scatter_by_racks(planning)) return;
  const Team team = Team::in_leaf_order(planning.roster, planning.self);
  const Parts parts(planning.collective, planning.roster);
  Ownership ownership{team, parts.by_hosts(team), parts.total_bytes(),
                      std::max(parts.total_bytes() / team.size(), parts.largest_bytes())};
  for (const int rank : planning.own_ranks()) {
    if (parts.of(rank).length == 0) continue;
    ownership.own.push_back({parts.of(rank), output_at(0, planning.roster.local_index_of(rank))});
  }
  reduce_blocks(planning, ownership);
}

// The root owns nothing, so that no link carries more than one tensor. But it owns all of a single
// packet, whose rounds are then a tree, and all if it has only one peer.
void plan_reduce(const Planning& planning) {
  Builder& builder = planning.builder;
  const Roster& roster = planning.roster;
  const Team team = Team::in_leaf_order(roster, planning.self);
  const int root = team.position_of(roster.member_of(planning.collective.root));
  const bool is_root = team.own_position() == root;
  const bool root_owns_all =
      team.size() <= 2 || std::cmp_less_equal(planning.bytes, builder.slot_bytes());
  const int first_owner = root_owns_all ? root : root + 1;
  const int owners = root_owns_all ? 1 : team.size() - 1;

  const Partition among_owners = in_whole_slots({0, planning.bytes}, owners, builder.slot_bytes());
  const Partition blocks = [&](int first, int count) {
    Extents extents;
    for (int position = first; position < first + count; ++position) {
      const int owner = team.wrap(position - first_owner);
      if (owner < owners) std::ranges::copy(among_owners(owner, 1), std::back_inserter(extents));
    }
    return extents;
  };
  const Place output = output_at(0, roster.local_index_of(planning.collective.root));
  Ownership ownership{team, blocks, planning.bytes, planning.bytes / owners};
  for (const Extent block : blocks(team.own_position(), 1)) {
    ownership.own.push_back(
        {block, is_root ? output + block.offset : builder.allocate_scratch(block.length)});
  }
  const Targets results = reduce_blocks(planning, ownership);

  if (!is_root) {
    Outlet outlet = builder.outlet_to(team.host(root));
    for (const auto& [extent, place, gate] : results) {
      builder.add(outlet, Range{.length = extent.length, .from = place, .gates = {gate}},
                  extent.offset);
    }
    return;
  }
  for (int position = root + 1; position < root + team.size(); ++position) {
    Inlet inlet = builder.inlet_from(team.host(position));
    for (const Extent block : blocks(position, 1)) {
      builder.add(inlet, Range{.length = block.length, .to = output + block.offset}, block.offset);
    }
  }
}

}  // namespace weft
