// Round i pairs position r with r XOR 2^i and moves S/2^(i+1) bytes, to the nearest slot; the
// gather runs the rounds backwards. Within a round the bytes are ordered so that the next round can
// start when this one is half done.

#include <algorithm>
#include <bit>

#include "core/collective/patterns/patterns.h"

namespace weft {
namespace {

// What `position` gives away in each round from `first_round` on, and last the block that it keeps:
// together, all that it still holds when that round starts.
Extents in_order_of_parting(const Partition& blocks, int positions, int position, int first_round) {
  Extents extents;
  const auto list = [&](int first, int count) {
    for (const Extent extent : blocks(first, count)) extents.push_back(extent);
  };

  int first = 0;
  int round = 0;
  for (int half = positions / 2; half > 0; half /= 2, ++round) {
    const bool keeps_upper = (position >> round) & 1;
    if (round >= first_round) list(keeps_upper ? first : first + half, half);
    if (keeps_upper) first += half;
  }
  list(first, 1);
  return extents;
}

}  // namespace

void halving_doubling(Dataflow& flow, const Team& team, Extent tensor) {
  Builder& builder = flow.builder();
  const Partition blocks = in_whole_slots(tensor, team.size(), builder.slot_bytes());
  const int rounds = std::countr_zero(static_cast<unsigned>(team.size()));
  const int position = team.own_position();

  const auto soonest_needed_first = [&](int holder, int round) {
    return in_order_of_parting(blocks, team.size(), holder, round + 1);
  };
  const auto longest_held_first = [&](int holder, int round) {
    Extents extents = soonest_needed_first(holder, round);
    std::ranges::reverse(extents);
    return extents;
  };

  for (int round = 0; round < rounds; ++round) {
    const int partner = position ^ (1 << round);
    Outlet outlet = builder.outlet_to(team.host(partner));
    Inlet inlet = builder.inlet_from(team.host(partner), "partial sums");
    flow.send(outlet, soonest_needed_first(partner, round));
    flow.receive_and_reduce(inlet, soonest_needed_first(position, round),
                            round == rounds - 1 ? Outcome::kResult : Outcome::kPartial);
  }
  for (int round = rounds - 1; round >= 0; --round) {
    const int partner = position ^ (1 << round);
    Outlet outlet = builder.outlet_to(team.host(partner));
    Inlet inlet = builder.inlet_from(team.host(partner), "results");
    flow.send(outlet, longest_held_first(position, round));
    flow.receive_result(inlet, longest_held_first(partner, round));
  }
}

}  // namespace weft
