// All-to-all, in N - 1 steps. In step k each host sends to the one k seats on, S bytes for each
// pair of their ranks, so that every host has one sender at a time.

#include "core/collective/operations/operations.h"
#include "core/collective/team.h"

namespace weft {

void plan_all_to_all(const Planning& planning) {
  Builder& builder = planning.builder;
  const Roster& roster = planning.roster;
  const uint64_t part = planning.bytes;
  const Team team = Team::in_rank_order(roster, planning.self);

  const auto for_each_pair = [&](int from_seat, int to_seat, auto add) {
    for (const int sender : roster.ranks_of(team.member(from_seat))) {
      for (const int receiver : roster.ranks_of(team.member(to_seat))) {
        add(input_at(receiver * part, roster.local_index_of(sender)),
            output_at(sender * part, roster.local_index_of(receiver)),
            (static_cast<uint64_t>(sender) * roster.ranks() + receiver) * part);
      }
    }
  };

  const int seat = team.own_seat();
  for (int shift = 1; shift < team.size(); ++shift) {
    Outlet outlet = builder.outlet_to(team.host(seat + shift));
    for_each_pair(seat, seat + shift, [&](Place from, Place, uint64_t origin) {
      builder.add(outlet, Range{.length = part, .from = from}, origin);
    });
    Inlet inlet = builder.inlet_from(team.host(seat - shift));
    for_each_pair(seat - shift, seat, [&](Place, Place to, uint64_t origin) {
      builder.add(inlet, Range{.length = part, .to = to}, origin);
    });
  }

  Inlet local = builder.local_work();
  for_each_pair(seat, seat, [&](Place from, Place to, uint64_t) {
    builder.add(local, Range{.length = part, .from = from, .to = to});
  });
}

}  // namespace weft
