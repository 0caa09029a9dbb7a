#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "core/collective/roster.h"

namespace weft {

struct Costs;

// How a two-level all-reduce arranges the hosts: in rows, each of one or more whole racks. A row's
// owners share its summing equally. Relieved hosts are guests of a row, and own nothing. Times are
// in bytes, as in Costs: what a sound link carries meanwhile.
struct Grid {
  int least_owners = 1;  // Racks are joined until a row has this many.
  int slices = 1;        // The tensor goes through the grid in so many parts.
  double busy = 0;       // For how long the busiest link of the owners is in use.
  double idle = 0;       // The time to fill and to empty the pipeline of slices.

  // For Chooser. The rest only says how good the grid is.
  auto as_tuple() const { return std::tie(least_owners, slices); }

  // The quickest, or none if `relieved` leaves fewer than two hosts. `widening` is that of
  // the rows' partials.
  static std::optional<Grid> best(const Roster& roster, std::span<const HostId> relieved,
                                  uint64_t bytes, const Costs& costs, unsigned widening = 0);
};

struct Row {
  std::vector<int> members;  // The owners, and then the guests.
  int owners = 0;
  bool takes_pieces = true;  // Whether it has a part in reducing the columns.
};

// A guest stays with its own rack, unless that row would have more than its share of them.
std::vector<Row> seat(const Roster& roster, std::span<const HostId> relieved, const Grid& grid);

}  // namespace weft
