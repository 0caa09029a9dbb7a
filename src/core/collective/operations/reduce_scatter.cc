// Reduce-scatter. A host sends S bytes for each rank on another host.
//
// Small: the circulant pattern, in ceil(log2 N) rounds. Large: every host sends each other host its
// ranks' parts, which that one reduces all at once.

#include <algorithm>
#include <vector>

#include "core/collective/collector.h"
#include "core/collective/operations/operations.h"
#include "core/collective/patterns/patterns.h"

namespace weft {
namespace {

void reduce_in_rounds(const Planning& planning, const Team& team) {
  const uint64_t part = planning.bytes;
  Dataflow flow(planning.builder,
                {.landing = planning.chooser.landing_limit(),
                 .widening = team.size() > 1 ? widening_for_rounds(planning.collective) : 0});
  flow.hold({0, part * planning.roster.ranks()}, input_at(0));
  circulant_reduce_scatter(flow, team, by_ranks(planning.roster, team, part), Outcome::kPartial);

  Inlet local = planning.builder.local_work();
  for (const int rank : planning.own_ranks()) {
    flow.deliver(local, {rank * part, part}, output_at(0, planning.roster.local_index_of(rank)));
  }
}

void send_parts(const Planning& planning, const Team& team) {
  const uint64_t part = planning.bytes;
  const unsigned widening = input_widening(planning);
  for (int shift = 1; shift < team.size(); ++shift) {
    Outlet outlet = planning.builder.outlet_to(team.host(team.own_position() + shift));
    for (const int rank : planning.roster.ranks_of(team.member(team.own_position() + shift))) {
      const Range range{
          .length = part << widening, .widening = widening, .from = input_at(rank * part)};
      planning.builder.add(outlet, range, rank * part);
    }
  }
}

void collect_own_parts(const Planning& planning, const Team& team) {
  // Every lap of the scratch takes a range for each host, so many hosts get more of it instead.
  constexpr uint64_t kScratchBytes = 64 << 20;
  constexpr uint64_t kMostRanges = 1 << 17;
  Builder& builder = planning.builder;
  const uint64_t part = planning.bytes;
  const uint64_t own_bytes = planning.own_ranks().size() * round_up(part, builder.slot_bytes());
  const uint64_t scratch = std::min(
      part * planning.roster.ranks(),
      std::max(kScratchBytes, own_bytes * team.size() / divide_up(kMostRanges, team.size())));

  struct Piece {
    Extent extent;
    Place to;
  };
  std::vector<Piece> pieces;
  std::vector<uint64_t> bytes_in_lane(builder.lanes());
  for (const int rank : planning.own_ranks()) {
    for (uint64_t at = 0; at < part; at += pieces.back().extent.length) {
      const uint64_t origin = rank * part + at;
      const uint64_t length = builder.stripes().first_cut(origin, part - at, builder.slot_bytes());
      pieces.push_back({{origin, length}, output_at(at, planning.roster.local_index_of(rank))});
      bytes_in_lane[builder.stripes().lane_of(origin)] += length;
    }
  }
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
  for (const auto& [extent, to] : pieces) {
    own.place = input_at(extent.offset);
    collectors[builder.stripes().lane_of(extent.offset)].reduce(extent, operands, to);
  }
}

}  // namespace

void plan_reduce_scatter(const Planning& planning) {
  const Team team = Team::in_leaf_order(planning.roster, planning.self);
  const uint64_t block_bytes = planning.bytes * planning.roster.ranks() / team.size();
  // Rounds that must be widened have more bytes, and pay only while packets are not full.
  const bool is_dear_in_rounds =
      widening_for_rounds(planning.collective) > input_widening(planning) &&
      (std::cmp_greater(block_bytes, planning.builder.slot_bytes()) ||
       block_bytes * team.size() > kMostBytesWidened);
  const bool is_large = planning.chooser.choose([&](const Costs& costs) {
    return team.size() > 1 && (is_dear_in_rounds || block_bytes >= 2 * costs.latency_bytes);
  });
  if (is_large) {
    send_parts(planning, team);
    collect_own_parts(planning, team);
  } else {
    reduce_in_rounds(planning, team);
  }
}

}  // namespace weft
