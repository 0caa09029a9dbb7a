// Barrier, by dissemination: ceil(log2 N) rounds of one token. In round i a host tells the one 2^i
// positions on that it, and all it has heard of so far, have come.

#include "core/collective/dataflow.h"
#include "core/collective/operations/operations.h"

namespace weft {

void plan_barrier(const Planning& planning) {
  Builder& builder = planning.builder;
  const Team team = Team::in_leaf_order(planning.roster, planning.self);

  // The token's value is not used. Reducing it makes each round wait for all earlier rounds.
  const Extent token{0, kTokenBytes};
  Dataflow flow(builder, {.landing = LandingLimit(kTokenBytes)});
  flow.hold(token, builder.allocate_scratch(kTokenBytes));

  for (int distance = 1; distance < team.size(); distance *= 2) {
    Outlet outlet = builder.outlet_to(team.host(team.own_position() + distance));
    Inlet inlet = builder.inlet_from(team.host(team.own_position() - distance));
    flow.send(outlet, {token});
    flow.receive_and_reduce(inlet, {token}, Outcome::kPartial);
  }
}

}  // namespace weft
