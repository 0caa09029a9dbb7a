// In round i, participants p and p XOR 2^i swap all that they have, and both reduce it. Where the
// positions are not a power of two, the first few pair up, and one of each pair plays for both.

#include <bit>

#include "core/collective/patterns/patterns.h"

namespace weft {

void recursive_doubling(Dataflow& flow, const Team& team, Extent tensor) {
  Builder& builder = flow.builder();
  const int participants = static_cast<int>(std::bit_floor(static_cast<unsigned>(team.size())));
  const int pairs = team.size() - participants;
  const int position = team.own_position();
  const bool is_paired = position < 2 * pairs;

  Outlet to_mate;
  if (is_paired) {
    to_mate = builder.outlet_to(team.host(position ^ 1));
    Inlet from_mate = builder.inlet_from(team.host(position ^ 1));
    if (position % 2 == 1) {
      flow.send(to_mate, {tensor});
      flow.receive_result(from_mate, {tensor});
      return;
    }
    flow.receive_and_reduce(from_mate, {tensor}, Outcome::kPartial);
  }

  flow.set_aside(tensor);
  const int participant = is_paired ? position / 2 : position - pairs;
  for (int distance = 1; distance < participants; distance *= 2) {
    const int partner = participant ^ distance;
    const HostId host = team.host(partner < pairs ? 2 * partner : partner + pairs);
    Outlet outlet = builder.outlet_to(host);
    Inlet inlet = builder.inlet_from(host);
    flow.send(outlet, {tensor});
    flow.receive_and_reduce_alike(
        {&inlet, 1}, participant < partner ? 0 : 1, tensor,
        2 * distance == participants ? Outcome::kResult : Outcome::kPartial);
  }

  if (is_paired) flow.send(to_mate, {tensor});
}

}  // namespace weft
