#pragma once

#include <cstdint>
#include <tuple>
#include <vector>

#include "core/collective/roster.h"
#include "core/wire/relief.h"

namespace weft {

struct Costs;

// What a two-level all-reduce is to carry.
struct Load {
  uint64_t bytes = 0;
  unsigned widening = 0;  // Of the rows' partials.
  int lanes = 1;
};

struct Row {
  std::vector<int> members;  // The owners, and then the guests, who own nothing.
  std::vector<int> shares;   // By owner: its part of the row's summing, over their sum.
  int share_of_columns = 1;  // Likewise, among the rows. It may be zero.

  int owners() const { return static_cast<int>(shares.size()); }
  auto as_tuple() const { return std::tie(members, shares, share_of_columns); }
};

// How a two-level all-reduce arranges the hosts: in rows, mostly of whole racks, with shares of the
// work that fit their rates. Times are in bytes, as in Costs: what a sound host carries meanwhile.
struct Grid {
  std::vector<Row> rows;
  uint64_t slice_bytes = 0;  // The tensor goes through the grid in parts of this length.
  int pieces_in_slot = 1;    // A column may share out a slot among so many owners.
  double on_hosts = 0;       // For how long the busiest owner's ports are in use.
  double on_uplinks = 0;     // The same for the busiest rack.
  double idle = 0;           // The time to fill and to empty the pipeline of slices.

  // For Chooser. The rest only says how good the grid is.
  auto as_tuple() const { return std::tie(rows, slice_bytes, pieces_in_slot); }

  // The quickest. At least one host must have its full rate.
  static Grid best(const Roster& roster, const HostRates& rates, Load load, const Costs& costs);
};

// The stretch of the tensor that one epoch of a relief covers, and its grid. The last is never
// empty.
struct EpochPlan {
  Grid grid;
  uint64_t start = 0;
  uint64_t end = 0;

  auto as_tuple() const { return std::tie(grid, start, end); }
};

std::vector<EpochPlan> plan_epochs(const Roster& roster, const Relief& relief, Load load,
                                   const Costs& costs);

}  // namespace weft
