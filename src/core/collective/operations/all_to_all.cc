// All-to-all, in N - 1 steps. In step k each host sends to the one k positions on, S bytes for each
// pair of their ranks, so that every host has one sender at a time.

#include "core/collective/operations/operations.h"
#include "core/collective/team.h"

namespace weft {

void plan_all_to_all(const Planning& planning) {
  Builder& builder = planning.builder;
  const Roster& roster = planning.roster;
  const uint64_t part = planning.bytes;
  const Team team = Team::in_rank_order(roster, planning.self);

  const auto for_each_pair = [&](int from_position, int to_position, auto add) {
    for (const int sender : roster.ranks_of(team.member(from_position))) {
      for (const int receiver : roster.ranks_of(team.member(to_position))) {
        add(input_at(receiver * part, roster.local_index_of(sender)),
            output_at(sender * part, roster.local_index_of(receiver)),
            (static_cast<uint64_t>(sender) * roster.ranks() + receiver) * part);
      }
    }
  };

  const int position = team.own_position();
  for (int shift = 1; shift < team.size(); ++shift) {
    Outlet outlet = builder.outlet_to(team.host(position + shift));
    for_each_pair(position, position + shift, [&](Place from, Place, uint64_t origin) {
      builder.add(outlet, Range{.length = part, .from = from}, origin);
    });
    Inlet inlet = builder.inlet_from(team.host(position - shift));
    for_each_pair(position - shift, position, [&](Place, Place to, uint64_t origin) {
      builder.add(inlet, Range{.length = part, .to = to}, origin);
    });
  }

  Inlet local = builder.local_work();
  for_each_pair(position, position, [&](Place from, Place to, uint64_t) {
    builder.add(local, Range{.length = part, .from = from, .to = to});
  });
}

}  // namespace weft
