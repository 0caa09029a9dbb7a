#include "core/collective/sliced/block_streams.h"

#include <algorithm>
#include <climits>

namespace weft {
namespace {

// The first and the last, of those that are in use.
std::pair<int, int> indices_of(const std::vector<Outlet>& channels) {
  std::pair<int, int> indices{INT_MAX, 0};
  for (const Channel& channel : channels) {
    if (channel.index >= 0) indices = {std::min(indices.first, channel.index), channel.index};
  }
  return indices;
}

}  // namespace

BlockStreams::BlockStreams(const SlicedCall& call, const Planning& planning, Columns& columns,
                           Crews& crews, const std::vector<Slice>& slices)
    : planning_(planning),
      builder_(planning.builder),
      rows_(call.grid.rows),
      columns_(columns),
      crews_(crews),
      slices_(slices),
      self_(columns.own_seat()),
      partials_ready_(builder_.local_work()) {
  builder_.let_grow(partials_ready_);
  for (const Partner& partner : call.partners) {
    homes_.push_back({partner, std::vector<int16_t>(partner.workers.size())});
  }
  own_results_ = indices_of(crews.open(call.own, kHomeItself, kSpread).results_out);
  plan_columns(call.bytes_ahead(static_cast<int>(slices.size())));
}

void BlockStreams::plan_columns(uint64_t bytes_ahead) {
  columns_.make_room_for(bytes_ahead, divide_up(bytes_ahead, slices_.front().extent.length));
  Gate ready{.stream = static_cast<uint64_t>(partials_ready_.index)};
  for (int slice = 0; slice < std::ssize(slices_); ++slice) {
    const Extent block = block_of(self_, slice);
    const Place place = places_of_partials_.emplace_back(columns_.place_for_partial(block));
    partials_.by_slice.push_back({ready, block.length});
    results_.by_slice.push_back(
        {columns_.reduce(slices_[slice], block, {place, ready}), block.length});
    ready = ready + round_up(block.length, builder_.slot_bytes());
  }
}

int BlockStreams::Gates::count_passed(const Storage& storage, int slot_bytes) {
  for (; passed < std::ssize(by_slice); ++passed) {
    const auto [gate, length] = by_slice[passed];
    if (length == 0) continue;
    if (gate.passed_at(storage.saved(static_cast<int>(gate.stream)), slot_bytes) < length) break;
  }
  return passed;
}

bool BlockStreams::may_assign(int home, Duty duty, int worker, int already_chosen) const {
  const auto& [partner, sums, decided] = homes_[home];
  if (decided[duty] == std::ssize(slices_) || worker >= std::ssize(sums)) return false;
  return duty == kSpread || worker == kHomeItself ||
         sums[worker] + already_chosen < crews_.most_sums_of_deputy(home);
}

void BlockStreams::assign(int home, Duty duty, int worker) {
  auto& [partner, sums, decided] = homes_[home];
  const int slice = decided[duty]++;
  if (duty == kSum) ++sums[worker];
  if (!crews_.has_part(home, worker, duty) || block_of(partner.seat, slice).length == 0) return;
  Crew& crew = crews_.open(home, worker, duty);
  duty == kSum ? assign_sum(partner.seat, partner.workers[worker], crew, slice)
               : assign_spreading(partner.seat, partner.workers[worker], crew, slice);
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
  const bool is_relayed = crew.relay_in.index >= 0;
  if (worker == self_) {
    // The ranks get another row's block from their own row, and each byte only once (see
    // StagingTracker).
    Range relayed = receiving_result(block);
    if (home.row != self_.row) relayed.to.rank = 0;
    const Gate gate = is_relayed ? builder_.add(crew.relay_in, relayed, block.offset)
                                 : results_.by_slice[slice].gate;
    builder_.set_turn(are_operands_first_ ? slices_.back().turn_of_results() + slice
                                          : slices_[slice].turn_of_results());
    for (Seat seat{home.row, 0}; seat.position < std::ssize(crew.results_out); ++seat.position) {
      if (seat == self_ || seat == home) continue;
      builder_.add(crew.results_out[seat.position], sending_result(block, gate), block.offset);
    }
  } else if (crew.relay_out.index >= 0) {
    builder_.set_turn(kTurnOfRelays);
    builder_.add(crew.relay_out, sending_result(block, results_.by_slice[slice].gate),
                 block.offset);
  } else if (home != self_) {
    builder_.add(crew.results_in, receiving_result(block), block.offset);
  }
}

}  // namespace weft
