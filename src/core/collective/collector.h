#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/collective/builder.h"
#include "core/collective/team.h"

namespace weft {

// Plans reductions whose operands come straight from their hosts, so that each is rounded once.
//
// Every operand lands in a ring buffer of its own in scratch, and one local stream reduces them all
// in a fixed order. A byte may land only when that stream has saved the result which the byte
// before it in that place went into. So whatever a restart must reduce again is still there.
class Collector {
 public:
  struct Operand {
    int ranks = 1;
    Inlet* inlet = nullptr;  // What lands it, or none if it is read where it is.
    Place place;             // For one that is on this host.
    Gate gate;
  };

  // For all rings together, if one host takes `bytes` from each of `hosts`. Every lap of the
  // scratch takes a range for each host, so many hosts get more of it instead.
  static uint64_t scratch_for(uint64_t bytes, int hosts) {
    constexpr uint64_t kScratchBytes = 64 << 20;
    constexpr uint64_t kMostRanges = 1 << 17;
    return std::max(kScratchBytes, bytes * hosts / divide_up(kMostRanges, hosts));
  }

  // Each operand brings at most `bytes` of the tensor, and its ring holds about `ring_bytes` of
  // them. `widening` is that of what lands.
  Collector(Builder& builder, uint64_t bytes, uint64_t ring_bytes, unsigned widening);

  // For use in Builder::extend(), with so many operands that land. The first must come before it.
  void allocate_rings(int rings);
  void let_grow() { builder_.let_grow(work_); }

  // `extent` is in the terms of Stream::append's `origin`. Returns the gate that opens as `to` is
  // written.
  Gate reduce(Extent extent, std::span<const Operand> operands, Place to);

 private:
  Gate reduce_without_wrapping(Extent extent, uint64_t done, std::span<const Operand> operands,
                               Place to);

  Builder& builder_;
  Inlet work_;
  uint64_t ring_bytes_;
  uint64_t alignment_;  // Of extents in a ring.
  unsigned widening_;
  std::vector<Place> rings_;
  uint64_t passed_ = 0;  // Bytes of the tensor so far, with the gaps between extents.
};

}  // namespace weft
