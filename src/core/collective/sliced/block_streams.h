#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "core/collective/sliced/crews.h"

namespace weft {

// Turns decisions into ranges. Each pair of a home and a worker has streams and scratch of its own,
// so what they hold follows from that home's decisions alone, whenever each host hears of them.
class BlockStreams {
 public:
  // Plans this host's columns, which no decision changes.
  BlockStreams(const SlicedCall& call, const Planning& planning, Columns& columns, Crews& crews,
               const std::vector<Slice>& slices);

  // `home` is an index into the partners, and `worker` into that one's workers.
  int decided(int home, Duty duty) const { return homes_[home].decided[duty]; }
  bool may_assign(int home, Duty duty, int worker, int already_chosen = 0) const;
  void assign(int home, Duty duty, int worker);  // For the home's next block.

  // While this host is slow, every row waits for its operands, and only its own for its results.
  void put_operands_first(bool is_slow) { are_operands_first_ = is_slow; }

  Extent block_of(Seat home, int slice) const {
    return columns_.blocks_of(slices_[slice], home.row).part(home.position);
  }

  bool spreads_own_blocks(int outgoing) const {
    return outgoing >= own_results_.first && outgoing <= own_results_.second;
  }

  // For how many slices, from the first, this host has its block's partial, or its result.
  int count_partials(const Storage& storage) {
    return partials_.count_passed(storage, builder_.slot_bytes());
  }
  int count_results(const Storage& storage) {
    return results_.count_passed(storage, builder_.slot_bytes());
  }

 private:
  struct Home {
    const Partner& partner;
    std::vector<int16_t> sums;  // By worker.
    ByDuty<int> decided{};
  };

  // One for this host's block of each slice.
  struct Gates {
    struct OfBlock {
      Gate gate;
      uint64_t length = 0;
    };
    std::vector<OfBlock> by_slice;
    int passed = 0;

    int count_passed(const Storage& storage, int slot_bytes);
  };

  void plan_columns(uint64_t bytes_ahead);
  void assign_sum(Seat home, Seat worker, Crew& crew, int slice);
  Gate sum(Seat home, Crew& crew, Extent block, Place to);
  void assign_spreading(Seat home, Seat worker, Crew& crew, int slice);

  const Planning& planning_;
  Builder& builder_;
  const std::vector<Row>& rows_;
  Columns& columns_;
  Crews& crews_;
  const std::vector<Slice>& slices_;
  Seat self_;
  std::vector<Home> homes_;  // By partner.

  // It only waits, for each partial from wherever that is made. Its offsets are known beforehand,
  // and so can be the columns' gates.
  Inlet partials_ready_;
  std::vector<Place> places_of_partials_;  // By slice.
  Gates partials_;
  Gates results_;
  bool are_operands_first_ = false;
  std::pair<int, int> own_results_;  // The first and the last of those streams.
};

}  // namespace weft
