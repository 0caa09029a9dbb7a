// A team is cut into a few nearly equal parts, and each of those again. In a round, every host
// takes the sum of each other part from one of its hosts, and adds them in the order of the parts.
// So all hosts that have a sum have the same bits of it, and any number of hosts will do.

#include <vector>

#include "core/collective/patterns/patterns.h"
#include "core/collective/small_choice.h"

namespace weft {
namespace {

// Positions in a team, which are cut into `parts`.
struct Cut {
  int first = 0;
  int size = 0;
  int parts = 0;

  int start_of(int part) const { return first + size * part / parts; }
  int size_of_part(int part) const { return start_of(part + 1) - start_of(part); }
  int part_at(int position) const { return ((position - first + 1) * parts - 1) / size; }

  // Who gives the sum of `part` to the host at `index` in part `to`. It is the host in the same
  // place, so that the two can have tickets. If there is none, the part's hosts take turns.
  int source_in(int part, int to, int index) const {
    return start_of(part) + (index < size_of_part(part) ? index : to % size_of_part(part));
  }
};

void exchange_once(Dataflow& flow, const Team& team, const Cut& cut, Extent tensor,
                   Outcome outcome) {
  const int self = team.own_position();
  const int own = cut.part_at(self);
  const int place = self - cut.start_of(own);
  for (int shift = 1; shift < cut.parts; ++shift) {
    const int to = (own + shift) % cut.parts;
    for (const int index : {place, cut.size_of_part(own)}) {
      if (index >= cut.size_of_part(to) || cut.source_in(own, to, index) != self) continue;
      Outlet outlet = flow.builder().outlet_to(team.host(cut.start_of(to) + index));
      flow.send(outlet, {tensor});
    }
  }
  std::vector<Inlet> inlets;
  for (int part = 0; part < cut.parts; ++part) {
    if (part == own) continue;
    inlets.push_back(flow.builder().inlet_from(team.host(cut.source_in(part, own, place))));
  }
  flow.receive_and_reduce_alike(inlets, own, tensor, outcome);
}

}  // namespace

void exchanges(Dataflow& flow, const Team& team, Extent tensor, int hosts_in_exchange,
               Outcome outcome) {
  std::vector<Cut> cuts;
  for (int first = 0, size = team.size(); size > 1;) {
    const Cut cut{first, size, parts_in_exchange(size, hosts_in_exchange)};
    cuts.push_back(cut);
    first = cut.start_of(cut.part_at(team.own_position()));
    size = cut.size_of_part(cut.part_at(team.own_position()));
  }
  for (; !cuts.empty(); cuts.pop_back()) {
    exchange_once(flow, team, cuts.back(), tensor, cuts.size() == 1 ? outcome : Outcome::kPartial);
  }
}

}  // namespace weft
