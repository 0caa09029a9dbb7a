// After Träff, "Optimal, non-pipelined reduce-scatter and allreduce algorithms" (2024).
//
// A position answers for a window of blocks that ends with its own. In each round it hands the
// first half of the window to the position that owns the last of those blocks. The window shrinks
// from the front, so plain address order already sends first what the next round needs first.

#include <algorithm>
#include <vector>

#include "core/collective/patterns/patterns.h"

namespace weft {
namespace {

// The window before the first round, and after each: such as 11, 6, 3, 2, 1.
std::vector<int> windows_for(int positions) {
  std::vector<int> windows = {positions};
  while (windows.back() > 1) windows.push_back((windows.back() + 1) / 2);
  return windows;
}

// The `count` blocks that end with that of `position`, in the order in which it gathers them.
Extents longest_held_first(const Partition& blocks, const std::vector<int>& windows, int position,
                           int count) {
  Extents extents;
  int listed = 0;
  for (auto window = windows.rbegin(); listed < count; ++window) {
    const int reach = std::min(*window, count);
    const Extents more = blocks(position - reach + 1, reach - listed);
    extents.insert(extents.end(), more.begin(), more.end());
    listed = reach;
  }
  return extents;
}

}  // namespace

void circulant_reduce_scatter(Dataflow& flow, const Team& team, const Partition& blocks,
                              Outcome outcome) {
  const std::vector<int> windows = windows_for(team.size());
  const int position = team.own_position();
  for (size_t round = 1; round < windows.size(); ++round) {
    const int kept = windows[round];
    const int moved = windows[round - 1] - kept;
    Outlet outlet = flow.builder().outlet_to(team.host(position - kept));
    Inlet inlet = flow.builder().inlet_from(team.host(position + kept), "partial sums");
    flow.send(outlet, blocks(position - kept - moved + 1, moved));
    flow.receive_and_reduce(inlet, blocks(position - moved + 1, moved),
                            kept == 1 ? outcome : Outcome::kPartial);
  }
}

void circulant_all_gather(Dataflow& flow, const Team& team, const Partition& blocks) {
  const std::vector<int> windows = windows_for(team.size());
  const int position = team.own_position();
  for (size_t round = windows.size() - 1; round > 0; --round) {
    const int held = windows[round];
    const int moved = windows[round - 1] - held;
    Outlet outlet = flow.builder().outlet_to(team.host(position + held));
    Inlet inlet = flow.builder().inlet_from(team.host(position - held), "results");
    flow.send(outlet, longest_held_first(blocks, windows, position, moved));
    flow.receive_result(inlet, longest_held_first(blocks, windows, position - held, moved));
  }
}

}  // namespace weft
