#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "core/collective/sliced/deputies.h"

namespace weft {

// What all lanes know of one host's part in a sliced all-reduce. Nothing changes it.
struct SlicedCall {
  Collective collective;
  const Roster& roster;
  HostId self = 0;
  uint64_t bytes = 0;
  int slot_bytes = 0;
  int lanes = 1;  // They take the slices in turn, and none is left without.
  int slices = 0;
  double slices_in_latency = 0;   // That a lane sends while a packet crosses the fabric.
  bool are_packets_dear = false;  // Whether they cost processor time, however small they are.
  SlicingRules rules;
  Chooser chooser;
  Grid grid;
  std::vector<Partner> partners;
  int own = 0;  // Among the partners.

  // Of a host's duties, the part that its rack's uplinks could carry to other rows. None if its row
  // is spread over racks, so that it makes no difference to them.
  std::optional<double> room_abroad;

  Seat seat() const { return partners[own].seat; }
  int length_of_row(Seat seat) const { return grid.rows[seat.row].owners(); }
  HostId host_at(Seat seat) const {
    return roster.hosts()[grid.rows[seat.row].members[seat.position]];
  }

  // As Columns::widening_of_partials().
  unsigned widening_of_partials() const {
    return grid.rows.size() > 1 ? widening_for_rows(collective) : 0;
  }

  // How far into the tensor a lane of so many slices may be ahead of a late host. Where
  // processors are the limit, a first call pays for every page of scratch that it touches.
  uint64_t bytes_ahead(int slices_of_lane) const {
    return std::min(slices_of_lane * std::min(grid.slice_bytes, bytes),
                    divide_up(rules.most_bytes_ahead, are_packets_dear ? 2 * lanes : lanes));
  }

  // As Stream::precedence. Streams that are at one turn go side by side, a few packets of each.
  // Each host begins with its next neighbour round a `circle`, and each lane further along, so that
  // no peer hears from all at once.
  uint16_t precedence_at(int ahead, int circle, int lane) const {
    return static_cast<uint16_t>((ahead + 2 * circle - lane * circle / lanes) % circle);
  }
  uint16_t precedence_of(Seat peer, int lane) const {
    const int circle = length_of_row(peer);
    return precedence_at(peer.position - seat().position % circle, circle, lane);
  }
};

}  // namespace weft
