#include "core/collective/sliced/block_streams.h"

#include <algorithm>

namespace weft {
namespace {

// A deputy keeps room for the partials of so many even shares of a home's blocks.
constexpr int kMostSharesOfDeputy = 4;

}  // namespace

BlockStreams::BlockStreams(const Planning& planning, const std::vector<Row>& rows, Columns& columns,
                           const std::vector<Slice>& slices, const std::vector<Partner>& partners,
                           uint64_t most_bytes_ahead)
    : planning_(planning),
      builder_(planning.builder),
      rows_(rows),
      columns_(columns),
      slices_(slices),
      self_(columns.own_seat()),
      partials_ready_(builder_.growing_inlet_from(planning.self)) {
  const uint64_t slice_bytes = slices.front().extent.length;
  const uint64_t bytes_ahead = std::min(slices.size() * slice_bytes, most_bytes_ahead);
  const auto homes_served = std::ranges::count_if(partners, [&](const Partner& home) {
    return home.seat != self_ && std::ranges::count(home.workers, self_) > 0;
  });
  // All hosts go through homes and workers in one order, so that their streams' ordinals match.
  for (const Partner& partner : partners) {
    Home& home = homes_.emplace_back(Home{partner});
    const uint64_t scratch = partner.seat == self_
                                 ? bytes_ahead
                                 : std::min(most_sums_of_deputy(partner) * slice_bytes,
                                            most_bytes_ahead / std::max<int64_t>(homes_served, 1));
    for (const Seat worker : partner.workers) {
      home.crews.push_back(make_crew(partner, worker, scratch / rows[partner.seat.row].owners()));
    }
  }
  plan_columns(bytes_ahead);
}

HostId BlockStreams::host_at(Seat seat) const {
  return planning_.roster.hosts()[rows_[seat.row].members[seat.position]];
}

bool BlockStreams::shares_result(Seat home, Seat worker) const {
  return home.position == worker.position && rows_[home.row].shares == rows_[worker.row].shares;
}

int BlockStreams::most_sums_of_deputy(const Partner& home) const {
  const size_t shares = divide_up(kMostSharesOfDeputy * slices_.size(), home.workers.size());
  return static_cast<int>(std::min(shares, slices_.size()));
}

BlockStreams::Crew BlockStreams::make_crew(const Partner& home, Seat worker, uint64_t ring_bytes) {
  Crew crew;
  const HostId host = host_at(worker);
  if (worker == self_) {
    equip_worker(crew, home, ring_bytes);
  } else if (home.seat == self_) {
    crew.operands_out = builder_.growing_outlet_to(host);
    crew.partials_in = builder_.growing_inlet_from(host, kPhasesOfRow.operands);
    if (!shares_result(self_, worker)) crew.relay_out = builder_.growing_outlet_to(host);
  } else if (home.seat.row == self_.row) {
    crew.operands_out = builder_.growing_outlet_to(host);
    crew.results_in = builder_.growing_inlet_from(host, kPhasesOfRow.results);
  }
  return crew;
}

void BlockStreams::equip_worker(Crew& crew, const Partner& home, uint64_t ring_bytes) {
  const int length = rows_[home.seat.row].owners();
  crew.operands_in.resize(length);
  crew.results_out.resize(length);
  for (Seat seat{home.seat.row, 0}; seat.position < length; ++seat.position) {
    if (seat == self_) continue;
    crew.operands_in[seat.position] =
        builder_.growing_inlet_from(host_at(seat), kPhasesOfRow.operands);
    if (seat == home.seat) continue;
    crew.results_out[seat.position] = builder_.growing_outlet_to(host_at(seat));
  }
  crew.collector.emplace(builder_, planning_.bytes, ring_bytes, input_widening(planning_));
  crew.collector->prepare_to_grow(home.seat.row == self_.row ? length - 1 : length);
  if (home.seat == self_) {
    for (const Outlet& outlet : crew.results_out) {
      if (outlet.index >= 0) {
        own_results_ = {std::min(own_results_.first, outlet.index), outlet.index};
      }
    }
    return;
  }

  crew.partials_out = builder_.growing_outlet_to(home.host);
  if (!shares_result(home.seat, self_)) {
    crew.relay_in = builder_.growing_inlet_from(home.host, kPhasesOfRow.results);
  }
  // Not in the output, where the partial of its own row may be waiting.
  const uint64_t longest_block =
      round_up(divide_up(slices_.front().extent.length, length), builder_.slot_bytes());
  crew.next_partial = builder_.allocate_scratch(most_sums_of_deputy(home) * longest_block,
                                                columns_.widening_of_partials());
}

void BlockStreams::plan_columns(uint64_t bytes_ahead) {
  columns_.make_room_for(bytes_ahead, divide_up(bytes_ahead, slices_.front().extent.length));
  Gate ready{.stream = static_cast<uint64_t>(partials_ready_.index)};
  for (int slice = 0; slice < std::ssize(slices_); ++slice) {
    const Extent block = block_of(self_, slice);
    const Place place = places_of_partials_.emplace_back(columns_.place_for_partial(block));
    partials_.by_slice.push_back(ready);
    results_.by_slice.push_back(columns_.reduce(slices_[slice], block, {place, ready}));
    ready = ready + round_up(block.length, builder_.slot_bytes());
  }
}

int BlockStreams::Gates::count_passed(const BlockStreams& streams, const Storage& storage) {
  for (; passed < std::ssize(by_slice); ++passed) {
    const uint64_t length = streams.block_of(streams.self_, passed).length;
    if (length == 0) continue;
    const Gate gate = by_slice[passed];
    const uint64_t saved = storage.saved(static_cast<int>(gate.stream));
    if (gate.passed_at(saved, streams.builder_.slot_bytes()) < length) break;
  }
  return passed;
}

bool BlockStreams::may_assign(int home, Duty duty, int worker, int already_chosen) const {
  const auto& [partner, crews, decided] = homes_[home];
  if (decided[duty] == std::ssize(slices_) || worker >= std::ssize(crews)) return false;
  return duty == kSpread || worker == kHomeItself ||
         crews[worker].sums + already_chosen < most_sums_of_deputy(partner);
}

void BlockStreams::assign(int home, Duty duty, int worker) {
  auto& [partner, crews, decided] = homes_[home];
  const int slice = decided[duty]++;
  if (duty == kSum) ++crews[worker].sums;
  if (block_of(partner.seat, slice).length == 0) return;
  duty == kSum ? assign_sum(partner.seat, partner.workers[worker], crews[worker], slice)
               : assign_spreading(partner.seat, partner.workers[worker], crews[worker], slice);
}

void BlockStreams::assign_sum(Seat home, Seat worker, Crew& crew, int slice) {
  const Extent block = block_of(home, slice);
  const unsigned widening = columns_.widening_of_partials();
  if (worker != self_ && home.row == self_.row) {
    builder_.set_turn(slices_[slice].turn_of_inputs());
    builder_.add(crew.operands_out,
                 range_sending({input_at(block.offset)}, block.length, input_widening(planning_)),
                 block.offset);
  }
  if (home == self_) {
    const Place to = places_of_partials_[slice];
    const Range landing{.length = block.length << widening, .widening = widening, .to = to};
    const Gate gate = worker == self_ ? sum(home, crew, block, to)
                                      : builder_.add(crew.partials_in, landing, block.offset);
    builder_.add(partials_ready_, Range{.length = block.length, .gates = {gate}});
  } else if (worker == self_) {
    const Term partial{crew.next_partial, sum(home, crew, block, crew.next_partial)};
    crew.next_partial = crew.next_partial + block.length;
    builder_.set_turn(kTurnOfRelays);
    builder_.add(crew.partials_out, range_sending(partial, block.length, widening), block.offset);
  }
}

// The terms and their order are those of the home's row, whoever adds them.
Gate BlockStreams::sum(Seat home, Crew& crew, Extent block, Place to) {
  std::vector<Collector::Operand> operands;
  for (const int member : rows_[home.row].members) {
    operands.push_back(
        Collector::Operand{columns_.ranks_of(member), &crew.operands_in[operands.size()]});
  }
  if (home.row == self_.row) {
    operands[self_.position].inlet = nullptr;
    operands[self_.position].place = input_at(block.offset);
  }
  return crew.collector->reduce(block, operands, to);
}

// A relayed result may overwrite a partial of the worker's, which went into it and so is saved.
void BlockStreams::assign_spreading(Seat home, Seat worker, Crew& crew, int slice) {
  const Extent block = block_of(home, slice);
  const bool is_relayed = !shares_result(home, worker);
  if (worker == self_) {
    // The ranks get another row's block from their own row, and each byte only once (see
    // StagingTracker).
    Range relayed = receiving_result(block);
    if (home.row != self_.row) relayed.to.rank = 0;
    const Gate gate =
        is_relayed ? builder_.add(crew.relay_in, relayed, block.offset) : results_.by_slice[slice];
    builder_.set_turn(slices_[slice].turn_of_results());
    for (Seat seat{home.row, 0}; seat.position < std::ssize(crew.results_out); ++seat.position) {
      if (seat == self_ || seat == home) continue;
      builder_.add(crew.results_out[seat.position], sending_result(block, gate), block.offset);
    }
  } else if (home == self_) {
    if (!is_relayed) return;
    builder_.set_turn(kTurnOfRelays);
    builder_.add(crew.relay_out, sending_result(block, results_.by_slice[slice]), block.offset);
  } else if (home.row == self_.row) {
    builder_.add(crew.results_in, receiving_result(block), block.offset);
  }
}

}  // namespace weft
