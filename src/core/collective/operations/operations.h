#pragma once

#include <cstdint>
#include <span>

#include "core/collective/builder.h"
#include "core/collective/collective.h"
#include "core/collective/dataflow.h"
#include "core/collective/grid.h"
#include "core/collective/small_choice.h"

// One file for each collective. There, N is the number of hosts and S the bytes in
// Collective::count elements, which only a send or a barrier has as 0.

namespace weft {

// All that planning one host's part needs.
struct Planning {
  const Collective& collective;
  const Roster& roster;
  HostId self;
  Builder& builder;
  uint64_t bytes;  // S.

  // What a link carries while one packet crosses the fabric: the cost of a round, in bytes.
  uint64_t latency_bytes;
  SmallCosts quiet;  // For a tensor too small to keep anything busy.
  int spines;

  std::span<const int> own_ranks() const { return roster.ranks_of(roster.member_at(self)); }

  // Whether a ring keeps its links busy, with some to spare: each block must take longer to send
  // than the average hop takes. A hop within a leaf crosses two links rather than four.
  bool ring_hides_latency(uint64_t tensor_bytes, int positions, int leaves) const {
    constexpr double kMargin = 1.3;
    return static_cast<double>(tensor_bytes) >= kMargin * lap_bytes(positions, leaves);
  }

  // What a link carries while one packet goes round a ring.
  double lap_bytes(int positions, int leaves) const {
    return static_cast<double>(latency_bytes) * (positions + (leaves > 1 ? leaves : 0)) / 2;
  }

  // For Dataflow. A round follows the last when that is half done, and so hides a round trip only
  // if it is twice as long.
  uint64_t landing_bytes() const { return 4 * latency_bytes; }
};

// An all-reduce of one extent within one team, by a pattern that ignores the topology.
void run_on_one_level(Algorithm algorithm, Dataflow& flow, const Team& team, Extent extent);

void plan_all_reduce(const Planning& planning);
void plan_relieved_all_reduce(const Planning& planning, const Relief& relief, const Grid& grid);
void plan_stream_to_sponsor(const Planning& planning);
void plan_reduce_scatter(const Planning& planning);
void plan_all_gather(const Planning& planning);
void plan_broadcast(const Planning& planning);
void plan_all_to_all(const Planning& planning);
void plan_barrier(const Planning& planning);
void plan_send(const Planning& planning);
void plan_permutation(const Planning& planning);
void plan_gather(const Planning& planning);

}  // namespace weft
