#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "core/collective/sliced/sliced_call.h"

namespace weft {

// This host's ends of the streams for one home and one worker. Which it has depends on its part.
struct Crew {
  ByDuty<bool> is_open{};

  // Of a host in the home's row.
  Outlet operands_out;
  Inlet results_in;

  Inlet partials_in;  // Of the home.
  Outlet relay_out;   // Of the host that Crews::relay_of() names.

  // Of the worker. The lists go by position in the home's row.
  std::vector<Inlet> operands_in;
  std::vector<Outlet> results_out;
  std::optional<Collector> collector;
  Outlet partials_out;
  Inlet relay_in;
  Place next_partial;
};

// One lane's crews. Few deputies ever get work, so their streams join the schedule only at first
// use. Their ordinals follow from the grid, and so match at both ends. Their indices, which say
// where their progress is saved, follow from the order of use, so that order is saved too.
//
// `home` is an index into the partners, and `worker` into that one's workers.
class Crews {
 public:
  // Of the records, for that order.
  static uint64_t bytes_for(const SlicedCall& call);

  // Opens each home's own crew, and sets scratch aside for this host's own sums.
  Crews(const SlicedCall& call, Planning& planning, int lane, int slices, uint64_t order_at);

  // For all that it may have to sum as a deputy. That comes last, since it is seldom touched and a
  // client gives pages beforehand only to the start of its scratch.
  void set_scratch_aside_for_others();

  // Each way, that may yet join the schedule.
  size_t most_streams() const { return most_streams_; }

  // One of these comes before any use of a deputy.
  void begin(Storage& storage);
  void resume(Storage& storage);

  // Only for a crew in which this host has a part.
  Crew& open(int home, int worker, Duty duty);

  // A peer may hear of a decision first. Does nothing if no decision could lead to that stream.
  void open_for_stream(HostId peer, uint16_t ordinal);

  bool has_part(int home, int worker, Duty duty) const;

  // Who sends a worker the result that it is to spread. Nobody, if that comes from its own column.
  std::optional<Seat> relay_of(int home, int worker) const;

  int most_sums_of_deputy(int home) const;

 private:
  // As saved. Zeros end the list.
  struct Use {
    uint16_t home = 0;
    uint8_t worker = 0;
    uint8_t duty = 0;
  };

  // What a stream carries: sums go to the worker and back to the home, and results the other way.
  enum Leg : uint8_t { kOperands, kPartials, kRelay, kResults, kLegs };

  std::unique_ptr<Crew>& slot_of(int home, int worker) { return crews_[first_of_[home] + worker]; }
  bool shares_result(Seat home, Seat worker) const;
  uint16_t ordinal_of(int home, int worker, Leg leg) const;
  void add_streams(int home, int worker, Duty duty, Crew& crew);

  const SlicedCall& call_;
  const Planning& planning_;
  Builder& builder_;
  Seat self_;
  int lane_;
  int slices_;
  uint64_t order_at_;
  std::span<std::byte> order_;  // What is left of it.
  std::vector<int> first_of_;   // By home, in `crews_`.
  std::vector<std::unique_ptr<Crew>> crews_;
  size_t most_streams_ = 0;
};

}  // namespace weft
