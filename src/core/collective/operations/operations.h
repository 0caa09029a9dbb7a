#pragma once

#include <cstdint>
#include <span>

#include "core/collective/builder.h"
#include "core/collective/chooser.h"
#include "core/collective/collective.h"
#include "core/collective/dataflow.h"
#include "core/collective/summation.h"

// One file for each collective. There, N is the number of hosts and S the bytes in
// Collective::count elements, which only a send or a barrier has as 0.

namespace weft {

// All that planning one host's part needs. It has no settings: see Chooser.
struct Planning {
  const Collective& collective;
  const Roster& roster;
  HostId self;
  Builder& builder;
  uint64_t bytes;  // S.
  Chooser& chooser;

  std::span<const int> own_ranks() const { return roster.ranks_of(roster.member_at(self)); }
};

// The narrowest form in which all hosts can send the reduction of their own ranks' inputs.
inline unsigned input_widening(const Planning& planning) {
  const Collective& call = planning.collective;
  const bool are_plain_inputs = planning.roster.ranks() == planning.roster.members() &&
                                call.reduction != Reduction::kPremultipliedSum;
  return are_plain_inputs ? 0 : least_widening(call.element, call.reduction);
}

// An all-reduce of one extent within one team, by a tree that ignores the topology.
void run_on_one_level(Algorithm algorithm, Dataflow& flow, const Team& team, Extent extent);

void plan_all_reduce(const Planning& planning);
bool usually_takes_two_levels(const Planning& planning);  // For `auto`.
void plan_two_levels(const Planning& planning, const Relief& relief);
void plan_stream_to_sponsor(const Planning& planning, const Relief& relief);
void plan_reduce_scatter(const Planning& planning);
void plan_reduce(const Planning& planning);
void plan_all_gather(const Planning& planning);
void plan_broadcast(const Planning& planning);
void plan_all_to_all(const Planning& planning);
void plan_barrier(const Planning& planning);
void plan_relieved_barrier(const Planning& planning, const Relief& relief);
void plan_send(const Planning& planning);
void plan_permutation(const Planning& planning);
void plan_gather(const Planning& planning);
void plan_by_pair_counts(const Planning& planning);
void plan_roll_call(const Planning& planning);

}  // namespace weft
