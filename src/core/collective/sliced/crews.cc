#include "core/collective/sliced/crews.h"

#include <algorithm>
#include <cstring>

namespace weft {
namespace {

// A deputy keeps room for the partials of so many even shares of a home's blocks.
constexpr int kMostSharesOfDeputy = 4;

// The lower ones are for a log and for a column's two streams.
constexpr int kFirstOrdinal = 3;

}  // namespace

uint64_t Crews::bytes_for(const SlicedCall& call) {
  size_t crews = 0;
  for (const Partner& home : call.partners) crews += home.workers.size();
  return crews * kDuties.size() * sizeof(Use);
}

Crews::Crews(const SlicedCall& call, Planning& planning, int lane, int slices, uint64_t order_at)
    : call_(call),
      planning_(planning),
      builder_(planning.builder),
      self_(call.seat()),
      lane_(lane),
      slices_(slices),
      order_at_(order_at) {
  const auto homes_served = std::ranges::count_if(call.partners, [&](const Partner& home) {
    return home.seat != self_ && std::ranges::count(home.workers, self_) > 0;
  });
  for (int home = 0; home < std::ssize(call.partners); ++home) {
    const auto& [seat, host, workers] = call.partners[home];
    first_of_.push_back(static_cast<int>(crews_.size()));
    crews_.resize(crews_.size() + workers.size());
    most_streams_ += (seat.row == self_.row ? kDuties.size() : 1) * (workers.size() - 1);

    if (const auto own = std::ranges::find(workers, self_); own != workers.end()) {
      const uint64_t room =
          home == call.own
              ? call.bytes_ahead(slices)
              : std::min(most_sums_of_deputy(home) * call.grid.slice_bytes,
                         divide_up(call.rules.most_bytes_ahead, call.lanes) / homes_served);
      auto& crew = slot_of(home, static_cast<int>(own - workers.begin())) =
          std::make_unique<Crew>();
      crew->collector.emplace(builder_, call_.bytes, room / call.length_of_row(seat),
                              input_widening(planning_));
      if (home == call.own) crew->collector->allocate_rings(call.length_of_row(seat) - 1);
      if (home != call.own) most_streams_ += call.length_of_row(seat) + 2;
    }
    if (seat.row != self_.row) continue;
    for (const Duty duty : kDuties) open(home, kHomeItself, duty);
  }
}

bool Crews::has_part(int home, int worker, Duty duty) const {
  const Partner& partner = call_.partners[home];
  return partner.seat.row == self_.row || partner.workers[worker] == self_ ||
         (duty == kSpread && relay_of(home, worker) == self_);
}

// A home that hands over is short of time, and its deputies in other rows have the same result.
std::optional<Seat> Crews::relay_of(int home, int worker) const {
  const auto& [seat, host, workers] = call_.partners[home];
  if (shares_result(seat, workers[worker])) return std::nullopt;
  const auto abroad =
      std::ranges::find_if_not(workers, [row = seat.row](Seat each) { return each.row == row; });
  if (workers[worker].row != seat.row || abroad == workers.end()) return seat;
  const Seat other = abroad[worker % (workers.end() - abroad)];
  return shares_result(seat, other) ? other : seat;
}

bool Crews::shares_result(Seat home, Seat worker) const {
  const std::vector<Row>& rows = call_.grid.rows;
  return home.position == worker.position && rows[home.row].shares == rows[worker.row].shares;
}

int Crews::most_sums_of_deputy(int home) const {
  const auto workers = static_cast<int>(call_.partners[home].workers.size());
  return std::min(static_cast<int>(divide_up(kMostSharesOfDeputy * slices_, workers)), slices_);
}

void Crews::set_scratch_aside_for_others() {
  for (int home = 0; home < std::ssize(call_.partners); ++home) {
    const auto& [seat, host, workers] = call_.partners[home];
    const auto own = std::ranges::find(workers, self_);
    if (home == call_.own || own == workers.end()) continue;
    Crew& crew = *slot_of(home, static_cast<int>(own - workers.begin()));
    const int length = call_.length_of_row(seat);
    crew.collector->allocate_rings(seat.row == self_.row ? length - 1 : length);
    // Not in the output, where the partial of its own row may be waiting.
    const uint64_t longest_block = round_up(
        divide_up(std::min(call_.grid.slice_bytes, call_.bytes), length), builder_.slot_bytes());
    crew.next_partial = builder_.allocate_scratch(most_sums_of_deputy(home) * longest_block,
                                                  call_.widening_of_partials());
  }
}

void Crews::begin(Storage& storage) {
  order_ = storage.records().subspan(order_at_, bytes_for(call_));
  std::ranges::fill(order_, std::byte{0});
}

// An application can write anything there, and so spoil its own group's result.
void Crews::resume(Storage& storage) {
  order_ = storage.records().subspan(order_at_, bytes_for(call_));
  for (size_t left = 0; order_.size() != left && !order_.empty();) {
    left = order_.size();
    Use use;
    std::memcpy(&use, order_.data(), sizeof use);
    if (use.home < call_.partners.size() && use.duty < kDuties.size() &&
        use.worker < call_.partners[use.home].workers.size() &&
        has_part(use.home, use.worker, kDuties[use.duty]) && use.worker != kHomeItself) {
      open(use.home, use.worker, kDuties[use.duty]);
    }
  }
}

Crew& Crews::open(int home, int worker, Duty duty) {
  std::unique_ptr<Crew>& crew = slot_of(home, worker);
  if (crew == nullptr) crew = std::make_unique<Crew>();
  if (std::exchange(crew->is_open[duty], true)) return *crew;
  if (worker != kHomeItself) {
    // One store, so that a daemon that dies here leaves all of it or none.
    const Use use{static_cast<uint16_t>(home), static_cast<uint8_t>(worker), duty};
    WEFT_CHECK(order_.size() >= sizeof use);
    std::memcpy(order_.data(), &use, sizeof use);
    order_ = order_.subspan(sizeof use);
  }
  add_streams(home, worker, duty, *crew);
  return *crew;
}

// One end of a stream is the worker, and one is in the home's row. Two homes of one row have the
// same worker under the same number only if they are neighbours. A relay from another row is as
// long as the home's, and so has other numbers for the deputies that it has in that row.
uint16_t Crews::ordinal_of(int home, int worker, Leg leg) const {
  const int parity = call_.partners[home].seat.position % 2;
  return static_cast<uint16_t>((kFirstOrdinal + (2 * worker + parity) * kLegs + leg) * call_.lanes +
                               lane_);
}

void Crews::open_for_stream(HostId peer, uint16_t ordinal) {
  const int number = ordinal / call_.lanes - kFirstOrdinal;
  const int member = call_.roster.member_at(peer);
  if (number < 0 || member == Roster::kNoMember) return;
  const auto leg = static_cast<Leg>(number % kLegs);
  const int worker = number / kLegs / 2;
  for (int home = 0; home < std::ssize(call_.partners); ++home) {
    const auto& [seat, host, workers] = call_.partners[home];
    if (worker >= std::ssize(workers) || ordinal_of(home, worker, leg) != ordinal) continue;
    const auto is_peer = [&](std::optional<Seat> at) { return at && call_.host_at(*at) == peer; };
    const std::vector<int>& row = call_.grid.rows[seat.row].members;
    const bool is_to_worker = leg == kRelay
                                  ? is_peer(relay_of(home, worker))
                                  : leg == kOperands && std::ranges::count(row, member) > 0;
    const bool is_from_worker = (leg == kPartials || leg == kResults) && is_peer(workers[worker]);
    const bool is_its_crew =
        (is_to_worker && workers[worker] == self_) || (is_from_worker && seat.row == self_.row);
    if (is_its_crew) open(home, worker, leg == kOperands || leg == kPartials ? kSum : kSpread);
  }
}

void Crews::add_streams(int home, int worker, Duty duty, Crew& crew) {
  const Seat at_home = call_.partners[home].seat;
  const Seat at_work = call_.partners[home].workers[worker];
  const auto to = [&](Seat peer, Leg leg) {
    return builder_.growing_outlet_to(call_.host_at(peer), ordinal_of(home, worker, leg),
                                      call_.precedence_of(peer, lane_));
  };
  const auto from = [&](Seat peer, Leg leg) {
    return builder_.growing_inlet_from(
        call_.host_at(peer), ordinal_of(home, worker, leg),
        leg == kOperands || leg == kPartials ? kPhasesOfRow.operands : kPhasesOfRow.results);
  };
  const std::optional<Seat> relay = duty == kSpread ? relay_of(home, worker) : std::nullopt;

  if (relay == self_) crew.relay_out = to(at_work, kRelay);
  if (at_work != self_) {
    if (at_home.row != self_.row) return;
    if (duty == kSum) crew.operands_out = to(at_work, kOperands);
    if (at_home != self_ && duty == kSpread) crew.results_in = from(at_work, kResults);
    if (at_home == self_ && duty == kSum) crew.partials_in = from(at_work, kPartials);
    return;
  }
  for (Seat seat{at_home.row, 0}; seat.position < call_.length_of_row(at_home); ++seat.position) {
    if (duty == kSum) {
      crew.operands_in.push_back(seat == self_ ? Inlet() : from(seat, kOperands));
    } else {
      crew.results_out.push_back(seat == self_ || seat == at_home ? Outlet() : to(seat, kResults));
    }
  }
  if (duty == kSum) crew.collector->let_grow();
  if (at_home != self_ && duty == kSum) crew.partials_out = to(at_home, kPartials);
  if (relay) crew.relay_in = from(*relay, kRelay);
}

}  // namespace weft
