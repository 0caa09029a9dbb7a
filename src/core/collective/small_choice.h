#pragma once

#include <cstdint>
#include <tuple>

#include "core/collective/collective.h"

namespace weft {

// How to all-reduce a tensor that a link sends in less time than a packet takes to cross the
// fabric.
struct SmallPlan {
  Algorithm algorithm = Algorithm::kRecursiveDoubling;  // Or kCirculant, or kTwoLevel.

  // Recursive doubling is among leaders, each of which first sums this many hosts' tensors.
  int hosts_per_leader = 1;

  auto as_tuple() const { return std::tie(algorithm, hosts_per_leader); }
  bool operator==(const SmallPlan&) const = default;
};

// What the choice goes by. Times are in the bytes that a link carries meanwhile.
struct SmallCosts {
  uint64_t latency = 0;  // Of one round.
  uint64_t packet = 0;   // Settings::packet_cost.
  int shared_cores = 0;
  int slot_bytes = 0;
};

// The plan that should end soonest. The hosts can form `rows` rows, which is 1 to rule out two
// levels.
SmallPlan choose_small_plan(const SmallCosts& costs, uint64_t bytes, int hosts, int rows);

}  // namespace weft
