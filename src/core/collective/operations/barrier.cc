// Barrier, by dissemination: ceil(log4 N) rounds of tokens. In round i a host tells those 1, 2 and
// 3 times 4^i positions on that it, and all it has heard of so far, have come.

#include <algorithm>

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
  const Team team = Team::in_leaf_order(planning.roster, planning.self);

  // The token's value is not used. Reducing it makes each round wait for all earlier rounds.
  const Extent token{0, kTokenBytes};
  Dataflow flow(builder, {.landing_bytes = kTokenBytes});
  flow.hold(token, builder.allocate_scratch(kTokenBytes));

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
}

}  // namespace weft
