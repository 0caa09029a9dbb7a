// Barrier, by dissemination: ceil(log4 N) rounds of tokens. In round i a host tells those 1, 2 and
// 3 times 4^i positions on that it, and all it has heard of so far, have come.

#include <algorithm>
#include <cstdlib>

#include "core/collective/dataflow.h"
#include "core/collective/operations/operations.h"

namespace weft {
namespace {

// Every group waits for one barrier before its first step. Beside a radix of 2, this halves the
// rounds for half as many tokens again.
constexpr int kRadix = 4;

}  // namespace

void plan_barrier(const Planning& planning) {
  Builder& builder = planning.builder;
  const Roster& roster = planning.roster;
  const int self = roster.member_at(planning.self);
  const bool tree = std::getenv("X_TREE") != nullptr;
  std::vector<int> leaders, own;
  for (const auto& leaf : roster.by_leaf()) {
    leaders.push_back(leaf.front());
    if (std::ranges::count(leaf, self) > 0) own = leaf;
  }

  // The token's value is not used. Reducing it makes each round wait for all earlier rounds.
  const Extent token{0, kTokenBytes};
  Dataflow flow(builder, {.landing_bytes = kTokenBytes});
  flow.hold(token, builder.allocate_scratch(kTokenBytes));

  if (tree && own.front() != self) {
    Outlet outlet = builder.outlet_to(roster.hosts()[own.front()]);
    flow.send(outlet, {token});
    Inlet inlet = builder.inlet_from(roster.hosts()[own.front()]);
    flow.receive_and_reduce(inlet, {token}, Outcome::kPartial);
    return;
  }
  for (size_t i = 1; tree && i < own.size(); ++i) {
    Inlet inlet = builder.inlet_from(roster.hosts()[own[i]]);
    flow.receive_and_reduce(inlet, {token}, Outcome::kPartial);
  }
  const Team team = tree ? Team(roster, leaders, planning.self) : Team::in_leaf_order(roster, planning.self);
  for (int stride = 1; stride < team.size(); stride *= kRadix) {
    const int end = std::min(kRadix * stride, team.size());
    for (int distance = stride; distance < end; distance += stride) {
      Outlet outlet = builder.outlet_to(team.host(team.own_position() + distance));
      flow.send(outlet, {token});
    }
    for (int distance = stride; distance < end; distance += stride) {
      Inlet inlet = builder.inlet_from(team.host(team.own_position() - distance));
      flow.receive_and_reduce(inlet, {token}, Outcome::kPartial);
    }
  }
  for (size_t i = 1; tree && i < own.size(); ++i) {
    Outlet outlet = builder.outlet_to(roster.hosts()[own[i]]);
    flow.send(outlet, {token});
  }
}

}  // namespace weft
