// In round i, players p and p XOR 2^i swap all that they have, and both reduce it. Where the seats
// are not a power of two, the first few pair up, and one of each pair plays for both.

#include <bit>

#include "core/collective/patterns/patterns.h"

namespace weft {

void recursive_doubling(Dataflow& flow, const Team& team, Extent tensor) {
  Builder& builder = flow.builder();
  const int players = static_cast<int>(std::bit_floor(static_cast<unsigned>(team.size())));
  const int pairs = team.size() - players;
  const int seat = team.own_seat();
  const bool is_paired = seat < 2 * pairs;

  Outlet to_mate;
  if (is_paired) {
    to_mate = builder.outlet_to(team.host(seat ^ 1));
    Inlet from_mate = builder.inlet_from(team.host(seat ^ 1));
    if (seat % 2 == 1) {
      flow.send(to_mate, {tensor});
      flow.receive_result(from_mate, {tensor});
      return;
    }
    flow.receive_and_reduce(from_mate, {tensor}, Outcome::kPartial);
  }

  flow.set_aside(tensor);
  const int player = is_paired ? seat / 2 : seat - pairs;
  for (int distance = 1; distance < players; distance *= 2) {
    const int partner = player ^ distance;
    const HostId host = team.host(partner < pairs ? 2 * partner : partner + pairs);
    Outlet outlet = builder.outlet_to(host);
    Inlet inlet = builder.inlet_from(host);
    flow.send(outlet, {tensor});
    flow.receive_and_reduce_alike(inlet, tensor, player < partner,
                                  2 * distance == players ? Outcome::kResult : Outcome::kPartial);
  }

  if (is_paired) flow.send(to_mate, {tensor});
}

}  // namespace weft
