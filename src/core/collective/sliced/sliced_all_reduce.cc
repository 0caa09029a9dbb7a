#include "core/collective/sliced/sliced_all_reduce.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "core/collective/sliced/balance.h"
#include "core/collective/sliced/block_streams.h"
#include "core/collective/sliced/decision_logs.h"

namespace weft {
namespace {

// In slices. A decision must reach the row, and a deputy's streams open, before the bytes are due.
// But what has been decided stays so, however slow its worker then becomes.
constexpr double kSumsAhead = 2.5;
constexpr int kSpreadsAhead = 2;

// A host decides no more spreading while it has this much of its own still to deliver.
constexpr double kMostUnspread = 6;

// A record that is due decides this much further, since each costs a packet to every partner.
constexpr int kFurtherInRecord = 1;

// A late host must hear from its deputies before it decides much. So at the start its decisions
// run only so many times as far as its operands.
constexpr double kQuickestStart = 4;

// Tells this plan's Schedule::choices from those of any other on the same grid.
constexpr uint64_t kSlicedChoice = 0x511ced;

Grid choose_grid(const Planning& planning) {
  planning.chooser.note(kSlicedChoice);
  planning.chooser.note(planning.builder.slot_bytes());
  planning.chooser.note(planning.roster.hash_of_leaves());
  const Load load{planning.bytes, widening_for_rows(planning.collective)};
  const HostRates rates(planning.roster.members(), kFullRate);
  return planning.chooser.choose(
      [&](const Costs& costs) { return Grid::best(planning.roster, rates, load, costs); });
}

std::vector<Slice> slices_of(const EpochPlan& whole, Builder& builder) {
  std::vector<Slice> slices = cut_into_slices(builder, whole);
  for (Slice& slice : slices) slice.turn_of_columns = kTurnOfColumns;
  return slices;
}

class SlicedAllReduce final : public Growth {
 public:
  SlicedAllReduce(const Collective& collective, const Roster& roster, HostId self,
                  const Settings& settings, const SlicingRules& rules)
      : builder_(self, settings.slot_bytes(), {}),
        chooser_(Costs::of(settings)),
        planning_{
            collective, roster, self, builder_, collective.count * size_of(collective.element),
            chooser_},
        whole_{choose_grid(planning_), 0, planning_.bytes},
        slices_(slices_of(whole_, builder_)),
        columns_(planning_, whole_.grid.rows),
        partners_(partners_of(columns_.own_seat(), whole_.grid.rows, roster)),
        own_(static_cast<int>(std::ranges::find(partners_, self, &Partner::host) -
                              partners_.begin())),
        logs_(builder_, partners_, own_, slice_count()),
        streams_(planning_, whole_.grid.rows, columns_, slices_, partners_, rules.most_bytes_ahead),
        balances_{Balance(partners_[own_].workers, rules.least_lead, mix(self, kSum)),
                  Balance(partners_[own_].workers, rules.least_lead, mix(self, kSpread))},
        with_news_(partners_.size()),
        open_logs_(std::ssize(partners_)) {
    std::iota(with_news_.begin(), with_news_.end(), 0);
    for (int home = 0; home < std::ssize(partners_); ++home) {
      for (const Duty duty : kDuties) {
        for (int slice = 0; slice < slice_count(); ++slice) expect(home, duty, slice, 1);
      }
      // So that data need not wait for the first records.
      assign(home, kSum, kHomeItself);
    }
  }

  Result<Schedule> begin(const Shape& shape) {
    builder_.expect_incast();
    Result<Schedule> schedule = builder_.finish_for_now();
    if (!schedule) return schedule;
    schedule->choices = chooser_.digest();
    schedule->part_between_racks = part_between_racks(shape);
    return schedule;
  }

  void note_saved(int incoming, uint64_t offset) override {
    if (const std::optional<int> writer = logs_.writer_of(incoming)) {
      with_news_.push_back(*writer);
    } else if (is_remote_[incoming]) {
      balances_[kSum].note_done(incoming, in_slots(offset));
    }
  }

  void note_delivered(int outgoing, const Stream& stream, uint64_t offset) override {
    if (logs_.is_log(stream) || offset == 0) return;
    const int64_t news = balances_[kSpread].note_done(outgoing, in_slots(offset));
    if (streams_.spreads_own_blocks(outgoing)) unspread_ -= news;
    if (stream.ranges.front().from.buffer != Buffer::kInput) return;
    const Range& range = *(std::ranges::lower_bound(stream.ranges, offset, {}, &Range::start) - 1);
    const uint64_t slice = range.from.offset / whole_.grid.slice_bytes;
    const double part = std::min(
        1.0, static_cast<double>(offset - range.start) / static_cast<double>(range.length));
    operands_sent_ = std::max(operands_sent_, static_cast<double>(slice) + part);
  }

  Result<ChangedStreams> extend(Schedule& schedule, Storage& storage) override {
    if (is_remote_.empty()) take_stock(schedule, storage);
    if (!status_) return status_.error();
    if (with_news_.empty() && !is_record_due(storage)) return ChangedStreams();
    const ChangedStreams changed = builder_.extend(schedule, [&] {
      read_records(storage);
      note_lengths(builder_.schedule(), builder_.changed());
      if (status_ && is_record_due(storage)) write_record(storage);
    });
    if (!status_) return status_.error();
    schedule.is_growing = open_logs_ > 0;
    return changed;
  }

 private:
  int slice_count() const { return static_cast<int>(slices_.size()); }
  std::optional<int> as_own_deputy(Seat seat) const {
    const std::vector<Seat>& workers = partners_[own_].workers;
    const auto found = std::find(workers.begin() + 1, workers.end(), seat);
    return found == workers.end() ? std::nullopt : std::optional<int>(found - workers.begin());
  }
  int64_t in_slots(uint64_t bytes) const {
    return static_cast<int64_t>(divide_up(bytes, builder_.slot_bytes()));
  }

  // If nothing is handed over.
  double part_between_racks(const Shape& shape) const {
    const auto is_mate_abroad = [&](const Partner& partner) {
      return partner.seat.row == columns_.own_seat().row &&
             shape.rack_of(partner.host) != shape.rack_of(planning_.self);
    };
    const double column = 1 - 1.0 / static_cast<double>(whole_.grid.rows.size());
    return (static_cast<double>(std::ranges::count_if(partners_, is_mate_abroad)) + column) /
           (columns_.own_row().owners() - 1 + column);
  }

  void take_stock(const Schedule& schedule, const Storage& storage) {
    for (int index = 0; index < std::ssize(schedule.incoming); ++index) {
      is_remote_.push_back(schedule.incoming[index].peer != planning_.self);
      note_incoming_length(schedule, index);
      note_saved(index, storage.saved(index));
    }
    for (int index = 0; index < std::ssize(schedule.outgoing); ++index) {
      note_outgoing_length(schedule, index);
    }
  }

  void note_lengths(const Schedule& schedule, const ChangedStreams& changed) {
    for (const int index : changed.incoming) note_incoming_length(schedule, index);
    for (const int index : changed.outgoing) note_outgoing_length(schedule, index);
  }

  void note_incoming_length(const Schedule& schedule, int index) {
    if (logs_.writer_of(index) || !is_remote_[index]) return;
    const uint64_t length = schedule.incoming[index].length(builder_.slot_bytes());
    balances_[kSum].note_length(index, in_slots(length));
  }

  void note_outgoing_length(const Schedule& schedule, int index) {
    const Stream& stream = schedule.outgoing[index];
    if (logs_.is_log(stream)) return;
    balances_[kSpread].note_length(index, in_slots(stream.length(builder_.slot_bytes())));
  }

  // In slots, between the worker and each other host of the row.
  int64_t load_of(int home, Duty duty, int slice) const {
    const uint64_t bytes = streams_.block_of(partners_[home].seat, slice).length;
    return in_slots(duty == kSum ? bytes << input_widening(planning_) : bytes);
  }

  int64_t cost_of(int home, Duty duty, int slice) const {
    return load_of(home, duty, slice) * (whole_.grid.rows[partners_[home].seat.row].owners() - 1);
  }

  // Counts what this host carries if a block stays at home, or with a `sign` of -1 ceases to.
  void expect(int home, Duty duty, int slice, int sign) {
    if (home == own_) {
      balances_[duty].expect(sign * cost_of(own_, duty, slice));
    } else if (partners_[home].seat.row == columns_.own_seat().row) {
      balances_[duty == kSum ? kSpread : kSum].expect(sign * load_of(home, duty, slice));
    }
  }

  void assign(int home, Duty duty, int worker) {
    expect(home, duty, streams_.decided(home, duty), -1);
    if (home == own_ && duty == kSpread && worker == kHomeItself) {
      unspread_ += cost_of(own_, duty, streams_.decided(home, duty));
    }
    streams_.assign(home, duty, worker);
  }

  bool has_decided_all(int home) const {
    return std::ranges::all_of(
        kDuties, [&](Duty duty) { return streams_.decided(home, duty) == slice_count(); });
  }

  void read_records(Storage& storage) {
    for (const int home : std::exchange(with_news_, {})) {
      while (const std::optional<Decisions> record = logs_.take(home, storage)) {
        if (status_ && apply(home, *record)) continue;
        const HostId host = partners_[home].host;
        status_ =
            Error{ErrorCode::kInvalid,
                  fmt::format("{} has a record of {}'s decisions that no plan allows; look for "
                              "a stray write in the application",
                              host_name(planning_.self), host_name(host)),
                  host};
        return;
      }
    }
  }

  // A record comes from a peer, or from memory that an application can write.
  bool apply(int home, const Decisions& record) {
    if (has_decided_all(home)) return false;
    for (const Duty duty : kDuties) {
      if (record.blocks[duty] > Decisions::kMostBlocks) return false;
      for (const int worker : std::span(record.workers[duty]).first(record.blocks[duty])) {
        if (!streams_.may_assign(home, duty, worker)) return false;
        if (const std::optional<int> deputy = as_own_deputy(partners_[home].workers[worker]);
            deputy && home != own_ && worker != kHomeItself) {
          balances_[duty].note_given(*deputy, cost_of(home, duty, streams_.decided(home, duty)));
        }
        assign(home, duty, worker);
      }
      if (const std::optional<int> deputy = as_own_deputy(partners_[home].seat)) {
        balances_[duty].hear(*deputy, record.slots_left[duty]);
      }
    }
    if (has_decided_all(home)) {
      logs_.close(home);
      --open_logs_;
    }
    return true;
  }

  // For how many slices this host should have decided, or may if it looks `further`. Its operands
  // go on while a late host holds up all sums. But only the other clauses rest on nothing but
  // earlier decisions, and so ensure that the next one is made.
  ByDuty<int> slices_to_decide(const Storage& storage, int further) {
    const double by_operands =
        std::min(operands_sent_ + kSumsAhead + further, 1 + kQuickestStart * operands_sent_);
    const int sums = std::max(static_cast<int>(by_operands), streams_.count_partials(storage) + 1);
    const int results = streams_.count_results(storage);
    // Results may come all at once, and then only what this host has spread shows its pace.
    const auto unspread = static_cast<double>(unspread_) / static_cast<double>(usual_cost_);
    const int by_backlog = streams_.decided(own_, kSpread) + further +
                           static_cast<int>(std::floor(kMostUnspread - unspread));
    const int spreads = std::min(
        by_backlog, std::max(results + 1, std::min(results + kSpreadsAhead + further, sums - 1)));
    return {std::min(sums, slice_count()),
            sums == 1 && results == 0 ? 0 : std::min(spreads, slice_count())};
  }

  // The first decides nothing, and opens the streams for the others.
  bool is_record_due(const Storage& storage) {
    if (!logs_.may_write()) return false;
    const ByDuty<int> due = slices_to_decide(storage, 0);
    return !logs_.has_written() || std::ranges::any_of(kDuties, [&](Duty duty) {
      return due[duty] > streams_.decided(own_, duty);
    });
  }

  void write_record(Storage& storage) {
    const ByDuty<int> wanted = slices_to_decide(storage, kFurtherInRecord);
    Decisions record;
    for (const Duty duty : kDuties) {
      const int first = streams_.decided(own_, duty);
      const int blocks = std::clamp(wanted[duty] - first, 0, Decisions::kMostBlocks);
      const std::span workers(record.workers[duty]);
      int64_t left = balances_[duty].left();
      for (int block = 0; block < blocks; ++block) {
        const int64_t cost = cost_of(own_, duty, first + block);
        const int worker = balances_[duty].choose(left, cost, [&](int deputy) {
          const auto chosen = std::ranges::count(workers.first(block), deputy);
          return streams_.may_assign(own_, duty, deputy, static_cast<int>(chosen));
        });
        workers[block] = static_cast<uint8_t>(worker);
        if (worker != kHomeItself) left -= cost;
      }
      record.blocks[duty] = static_cast<uint8_t>(blocks);
      record.slots_left[duty] = static_cast<uint32_t>(std::clamp<int64_t>(left, 0, UINT32_MAX));
    }
    logs_.write(record, storage);
  }

  Builder builder_;
  Chooser chooser_;
  Planning planning_;
  EpochPlan whole_;
  std::vector<Slice> slices_;
  Columns columns_;
  std::vector<Partner> partners_;
  int own_;  // Among the partners.
  DecisionLogs logs_;
  BlockStreams streams_;
  ByDuty<Balance> balances_;

  std::vector<bool> is_remote_;  // By incoming stream.
  std::vector<int> with_news_;   // Partners whose logs may have records that have not been taken.
  int64_t open_logs_;
  double operands_sent_ = 0;  // In slices, to the worker that has taken most.
  int64_t unspread_ = 0;      // Slots of the results that it has kept to itself, and not delivered.
  int64_t usual_cost_ = in_slots(whole_.grid.slice_bytes);
  Status status_;
};

}  // namespace

bool may_slice(const Collective& collective, const Roster& roster) {
  return collective.kind == CollectiveKind::kAllReduce &&
         collective.algorithm == Algorithm::kAutoFixed && collective.count > 0 &&
         roster.members() > 1;
}

Result<SlicedPlan> plan_sliced(const Collective& collective, const Roster& roster, HostId self,
                               const Settings& settings, const SlicingRules& rules) {
  if (Status status = validate(collective, roster); !status) return status.error();
  WEFT_CHECK(may_slice(collective, roster) && roster.member_at(self) != Roster::kNoMember);
  auto growth = std::make_unique<SlicedAllReduce>(collective, roster, self, settings, rules);
  Result<Schedule> schedule = growth->begin(settings.shape);
  if (!schedule) return schedule.error();
  return SlicedPlan{std::move(*schedule), std::move(growth)};
}

}  // namespace weft
