#pragma once

#include <climits>
#include <cstdint>
#include <optional>
#include <vector>

#include "core/collective/sliced/deputies.h"

namespace weft {

// Turns decisions into ranges. Each pair of a home and a worker has streams and scratch of its own,
// so what they hold follows from that home's decisions alone, whenever each host hears of them.
class BlockStreams {
 public:
  // Reserves all those streams, and plans this host's columns, which no decision changes.
  BlockStreams(const Planning& planning, const std::vector<Row>& rows, Columns& columns,
               const std::vector<Slice>& slices, const std::vector<Partner>& partners,
               uint64_t most_bytes_ahead);

  // `home` is an index into the partners, and `worker` into that one's workers.
  int decided(int home, Duty duty) const { return homes_[home].decided[duty]; }
  bool may_assign(int home, Duty duty, int worker, int already_chosen = 0) const;
  void assign(int home, Duty duty, int worker);  // For the home's next block.

  Extent block_of(Seat home, int slice) const {
    return columns_.blocks_of(slices_[slice], home.row).part(home.position);
  }

  bool spreads_own_blocks(int outgoing) const {
    return outgoing >= own_results_.first && outgoing <= own_results_.second;
  }

  // For how many slices, from the first, this host has its block's partial, or its result.
  int count_partials(const Storage& storage) { return partials_.count_passed(*this, storage); }
  int count_results(const Storage& storage) { return results_.count_passed(*this, storage); }

 private:
  // This host's ends of the streams for one home and one worker. Which it has depends on its part.
  struct Crew {
    int sums = 0;

    // Of a host in the home's row.
    Outlet operands_out;
    Inlet results_in;

    // Of the home. A worker that has no result from its own column is sent it.
    Inlet partials_in;
    Outlet relay_out;

    // Of the worker. The lists go by position in the home's row.
    std::vector<Inlet> operands_in;
    std::vector<Outlet> results_out;
    std::optional<Collector> collector;
    Outlet partials_out;
    Inlet relay_in;
    Place next_partial;
  };

  struct Home {
    const Partner& partner;
    std::vector<Crew> crews;  // By worker.
    ByDuty<int> decided{};
  };

  // One for this host's block of each slice.
  struct Gates {
    std::vector<Gate> by_slice;
    int passed = 0;

    int count_passed(const BlockStreams& streams, const Storage& storage);
  };

  HostId host_at(Seat seat) const;
  bool shares_result(Seat home, Seat worker) const;
  int most_sums_of_deputy(const Partner& home) const;
  Crew make_crew(const Partner& home, Seat worker, uint64_t ring_bytes);
  void equip_worker(Crew& crew, const Partner& home, uint64_t ring_bytes);
  void plan_columns(uint64_t bytes_ahead);
  void assign_sum(Seat home, Seat worker, Crew& crew, int slice);
  Gate sum(Seat home, Crew& crew, Extent block, Place to);
  void assign_spreading(Seat home, Seat worker, Crew& crew, int slice);

  const Planning& planning_;
  Builder& builder_;
  const std::vector<Row>& rows_;
  Columns& columns_;
  const std::vector<Slice>& slices_;
  Seat self_;
  std::vector<Home> homes_;  // By partner.

  // It only waits, for each partial from wherever that is made. Its offsets are known beforehand,
  // and so can be the columns' gates.
  Inlet partials_ready_;
  std::vector<Place> places_of_partials_;  // By slice.
  Gates partials_;
  Gates results_;
  std::pair<int, int> own_results_{INT_MAX, 0};  // The first and the last of those streams.
};

}  // namespace weft
