#pragma once

#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "core/collective/roster.h"
#include "core/wire/relief.h"

namespace weft {

// How an all-reduce that relieves some hosts arranges the others: in rows of one width. The
// relieved hosts, and any that are left over, are guests of a row. Times are in bytes, as in
// Costs: what a sound link carries meanwhile.
struct Grid {
  int rows = 1;
  int width = 1;
  uint64_t slice_bytes = 0;  // The tensor goes through the grid in slices of about this size.
  double load = 2;           // How many tensors a host that sums carries each way.
  double busy = 0;           // For how long the busiest link of those that sum is in use.
  double idle = 0;           // The time to fill and to empty the pipeline of slices.

  // For Chooser. The rest only says how good the grid is, or follows from these.
  auto as_tuple() const { return std::tie(rows, width, slice_bytes); }

  // The quickest, or none if too few hosts are left to hold their guests' input.
  static std::optional<Grid> best(const Roster& roster, int relieved, uint64_t bytes,
                                  uint64_t latency_bytes, int spines);
};

// Members, by row.
struct Seating {
  std::vector<std::vector<int>> rows;
  std::vector<std::vector<int>> guests;
};

// Rows keep to leaves as far as the numbers allow, and guests to their own leaf's row.
Seating seat(const Roster& roster, const Relief& relief, const Grid& grid);

}  // namespace weft
