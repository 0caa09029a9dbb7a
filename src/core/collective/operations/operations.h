#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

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

// One stream each way with every member, begun at its first use. That from this host is local work.
class MemberStreams {
 public:
  MemberStreams(Builder& builder, const Roster& roster) : builder_(builder), roster_(roster) {}

  Outlet& to(int member) { return with(outlets_, member, &Builder::outlet_to); }
  Inlet& from(int member) { return with(inlets_, member, &Builder::inlet_from); }

 private:
  template <typename End>
  End& with(std::map<int, End>& ends, int member, End (Builder::*begin)(HostId)) {
    const auto [entry, is_new] = ends.try_emplace(member);
    if (is_new) entry->second = (builder_.*begin)(roster_.hosts()[member]);
    return entry->second;
  }

  Builder& builder_;
  const Roster& roster_;
  std::map<int, Outlet> outlets_;
  std::map<int, Inlet> inlets_;
};

// The narrowest form in which all hosts can send the reduction of their own ranks' inputs.
inline unsigned input_widening(const Planning& planning) {
  const Collective& call = planning.collective;
  const bool are_plain_inputs = planning.roster.ranks() == planning.roster.members() &&
                                call.reduction != Reduction::kPremultipliedSum;
  return are_plain_inputs ? 0 : least_widening(call.element, call.reduction);
}

// This host's neighbours in the tree along which a rooted call's data goes.
struct Branch {
  std::optional<HostId> parent;
  std::vector<HostId> children;
};
Branch branch_of_broadcast(const Planning& planning);

// An all-reduce of one extent within one team, by a tree that ignores the topology.
void run_on_one_level(Algorithm algorithm, Dataflow& flow, const Team& team, Extent extent);

void plan_all_reduce(const Planning& planning);
bool usually_takes_two_levels(const Planning& planning);  // For `auto`.
void plan_two_levels(const Planning& planning, const Relief& relief);
void plan_stream_to_sponsor(const Planning& planning, const Relief& relief);
void plan_reduce_scatter(const Planning& planning);
bool plan_reduce_scatter_by_racks(const Planning& planning);  // False if it has no Relays.
void plan_reduce(const Planning& planning);
void plan_all_gather(const Planning& planning);
void plan_broadcast(const Planning& planning);
void plan_all_to_all(const Planning& planning);
void plan_barrier(const Planning& planning);
void plan_agreement(const Planning& planning, Finish finish);  // After the call's own streams.
void plan_relieved_barrier(const Planning& planning, const Relief& relief);
void plan_send(const Planning& planning);
void plan_permutation(const Planning& planning);
void plan_gather(const Planning& planning);
void plan_by_pair_counts(const Planning& planning);
void plan_roll_call(const Planning& planning);

}  // namespace weft
