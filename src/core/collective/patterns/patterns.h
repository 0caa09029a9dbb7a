#pragma once

#include <span>

#include "core/collective/dataflow.h"
#include "core/collective/team.h"

// The ways in which a team can reduce and spread a tensor. Below, N is the size of the team and S
// that of the tensor. A reduce-scatter leaves each position with the reduction of its own block,
// and an all-gather starts from there.

namespace weft {

// 2(N - 1) steps of S/N bytes, all to one neighbour.
class RingPattern {
 public:
  RingPattern(Dataflow& flow, const Team& team, Partition blocks);

  // With guard_bits_in_ring(), or with none.
  void reduce_scatter(std::span<const unsigned> guard_bits);
  void all_gather();

 private:
  Dataflow& flow_;
  const Team& team_;
  Partition blocks_;
  Outlet to_next_;
  Inlet from_previous_;
};

// Each is ceil(log2 N) rounds, which halve in size and add up to S(N - 1)/N bytes, for any N.
void circulant_reduce_scatter(Dataflow& flow, const Team& team, const Partition& blocks,
                              Outcome outcome);
void circulant_all_gather(Dataflow& flow, const Team& team, const Partition& blocks);

// An all-reduce in 2 log2 N rounds, of 2S(N - 1)/N bytes in all. N must be a power of two.
void halving_doubling(Dataflow& flow, const Team& team, Extent tensor);

// An all-reduce in log2 N rounds of S bytes each, and two more unless N is a power of two.
void recursive_doubling(Dataflow& flow, const Team& team, Extent tensor);

// The same in fewer rounds, for any N, in each of which up to `hosts_in_exchange` swap S bytes. It
// starts from the input, or from a partial in scratch.
void exchanges(Dataflow& flow, const Team& team, Extent tensor, int hosts_in_exchange,
               Outcome outcome);

}  // namespace weft
