#include "core/collective/sliced/sliced_lane.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <string_view>
#include <utility>

#include "core/collective/sliced/balance.h"
#include "core/collective/sliced/block_streams.h"
#include "core/collective/sliced/decision_logs.h"

namespace weft {
namespace {

// In slices, beyond those that the latency takes. A decision must reach the row, and a deputy's
// streams open, before the bytes are due. But what has been decided stays so, however slow its
// worker then becomes.
constexpr double kSumsAhead = 1.5;
constexpr double kSpreadsAhead = 1.3;

// A host decides no more spreading while it has this much of its own still to deliver.
constexpr double kMostUnspread = 8;

// As Slice::inputs_ahead, which rises to this. While the last sums of a host that lags a little go
// through its column, all hosts then still have results to send.
constexpr int kInputsAheadAtEnd = 6;

// A record costs a packet to every partner. So one that is due decides further: by a slice, or by
// as many as make this many packets of data for each of those, but not by a large part of the
// tensor.
constexpr int64_t kDataPacketsPerRecord = 24;
constexpr int64_t kDataPacketsPerDearRecord = 128;
constexpr int kFewestRecords = 8;

// A late host must hear from its deputies before it decides much. So at the start its decisions
// run only so many times as far as its operands.
constexpr double kQuickestStart = 4;

std::vector<Slice> slices_of_lane(const SlicedCall& call, int lane) {
  std::vector<Slice> slices;
  for (int number = lane; number < call.slices; number += call.lanes) {
    const uint64_t start = number * call.grid.slice_bytes;
    slices.push_back({.extent = {start, std::min(call.grid.slice_bytes, call.bytes - start)},
                      .number_in_lane = number / call.lanes,
                      .phase = golden_fraction(number),
                      .turn_of_columns = kTurnOfColumns});
  }
  for (Slice& slice : slices) {
    const auto to_come = static_cast<int>(slices.size()) - 1 - slice.number_in_lane;
    slice.inputs_ahead = std::clamp(kInputsAheadAtEnd - (to_come - kInputsAheadAtEnd) / 2,
                                    Slice::kInputsAhead, kInputsAheadAtEnd);
  }
  return slices;
}

// A lane's records are the order in which it has used its crews, and then its logs.
uint64_t record_bytes_of_lane(const SlicedCall& call) {
  const auto most_slices = static_cast<int>(divide_up(call.slices, call.lanes));
  return Crews::bytes_for(call) + call.partners.size() * DecisionLogs::bytes_for(most_slices);
}

// They are the only streams that do not grow.
void stagger_columns(const SlicedCall& call, Schedule& schedule) {
  const std::vector<Row>& rows = call.grid.rows;
  std::vector<int> row_of(call.roster.members());
  for (int row = 0; row < std::ssize(rows); ++row) {
    for (const int member : rows[row].members) row_of[member] = row;
  }
  for (Stream& stream : schedule.outgoing) {
    if (stream.grows) continue;
    stream.precedence =
        call.precedence_at(row_of[call.roster.member_at(stream.peer)] - call.seat().row,
                           static_cast<int>(rows.size()), stream.lane);
  }
}

// Where packets are dear, hosts are also late by chance, and new streams cost them more.
double least_lead_of(const SlicedCall& call) {
  return call.rules.least_lead * (call.are_packets_dear ? 2 : 1);
}

class SlicedLane final : public Growth {
 public:
  SlicedLane(const std::shared_ptr<SlicedCall>& call, int lane, Schedule so_far)
      : call_(call),
        first_incoming_(static_cast<int>(so_far.incoming.size())),
        first_outgoing_(static_cast<int>(so_far.outgoing.size())),
        builder_(call->self, call->slot_bytes, std::move(so_far), lane, call->lanes),
        planning_{call->collective, call->roster, call->self, builder_, call->bytes, call->chooser},
        slices_(slices_of_lane(*call, lane)),
        columns_(planning_, call->grid.rows),
        logs_(builder_, *call, lane, slice_count(),
              lane * record_bytes_of_lane(*call) + Crews::bytes_for(*call)),
        crews_(*call, planning_, lane, slice_count(), lane * record_bytes_of_lane(*call)),
        streams_(*call, planning_, columns_, crews_, slices_),
        balance_(partners_[own_].workers, static_cast<double>(in_slots(call->grid.slice_bytes)),
                 least_lead_of(*call), call->room_abroad, mix(call->self, lane)),
        with_news_(partners_.size()),
        open_logs_(std::ssize(partners_)) {
    crews_.set_scratch_aside_for_others();
    std::iota(with_news_.begin(), with_news_.end(), 0);
    for (int home = 0; home < std::ssize(partners_); ++home) {
      for (const Duty duty : kDuties) {
        for (int slice = 0; slice < slice_count(); ++slice) expect(home, duty, slice, 1);
      }
    }
    const auto undecided = uint64_t{balance_.standing().left[kSpread]};
    forecast_ = {undecided * call->slot_bytes, 6 * slices_.size() * partners_.size()};
    // So that data need not wait for the first records.
    for (int home = 0; home < std::ssize(partners_); ++home) assign(home, kSum, kHomeItself);
  }

  // Returns the schedule with this lane's streams.
  Result<Schedule> begin() {
    builder_.expect_incast();
    end_of_incoming_ = static_cast<int>(builder_.schedule().incoming.size());
    end_of_outgoing_ = static_cast<int>(builder_.schedule().outgoing.size());
    return builder_.finish_for_now();
  }

  // Once all lanes have begun. Returns how many streams it may add, each way.
  size_t go_on_after(const Schedule& whole) {
    builder_.append_after(whole);
    return crews_.most_streams();
  }

  std::unique_ptr<SlicedLane> next;
  Growth* of_next_lane() const override { return next.get(); }

  Forecast forecast() const override {
    const Forecast later = next != nullptr ? next->forecast() : Forecast();
    return {forecast_.bytes + later.bytes, forecast_.ranges + later.ranges};
  }

  double part_handed_over() const override {
    return static_cast<double>(duties_handed_over_) / (kDuties.size() * slice_count());
  }

  void follow_cables(std::function<double()> rate) override { rate_of_cables_ = std::move(rate); }
  void follow_queue(std::function<bool()> is_behind) override { is_behind_ = std::move(is_behind); }

  void note_saved(int incoming, uint64_t offset) override {
    if (const std::optional<int> writer = logs_.writer_of(incoming)) {
      with_news_.push_back(*writer);
    } else if (arrivals_[incoming] != Arrivals::kNone) {
      const int64_t news = balance_.note_done(kSum, incoming, in_slots(offset));
      if (arrivals_[incoming] == Arrivals::kResults) balance_.note_results(news);
    }
  }

  void note_open(HostId peer, uint16_t ordinal) override { unknown_stream_ = {peer, ordinal}; }

  void note_delivered(int outgoing, const Stream& stream, uint64_t offset) override {
    if (logs_.is_log(outgoing) || offset == 0) return;
    const int64_t news = balance_.note_done(kSpread, outgoing, in_slots(offset));
    if (streams_.spreads_own_blocks(outgoing)) unspread_ -= news;
    if (stream.ranges.front().from.buffer != Buffer::kInput) return;
    const Range& range = *(std::ranges::lower_bound(stream.ranges, offset, {}, &Range::start) - 1);
    const uint64_t slice = range.from.offset / call_->grid.slice_bytes / call_->lanes;
    const double part = std::min(
        1.0, static_cast<double>(offset - range.start) / static_cast<double>(range.length));
    operands_sent_ = std::max(operands_sent_, static_cast<double>(slice) + part);
  }

  Result<ChangedStreams> extend(Schedule& schedule, Storage& storage) override {
    schedule.is_growing = open_logs_ > 0 || !status_;
    if (!status_) return status_.error();
    if (with_news_.empty() && !unknown_stream_ && !is_record_due(storage)) return ChangedStreams();
    const ChangedStreams changed = builder_.extend(schedule, [&] {
      if (arrivals_.empty()) take_stock(storage);
      if (const auto stream = std::exchange(unknown_stream_, std::nullopt)) {
        crews_.open_for_stream(stream->first, stream->second);
      }
      read_records(storage);
      note_lengths(builder_.changed());
      if (status_ && is_record_due(storage)) write_record(storage);
    });
    if (!status_) return status_.error();
    schedule.is_growing = open_logs_ > 0;
    return changed;
  }

 private:
  enum class Arrivals : uint8_t { kNone, kResults, kOther };  // Of data from other hosts.

  int slice_count() const { return static_cast<int>(slices_.size()); }
  std::optional<int> as_own_deputy(Seat seat) const {
    const std::vector<Seat>& workers = partners_[own_].workers;
    const auto found = std::find(workers.begin() + 1, workers.end(), seat);
    return found == workers.end() ? std::nullopt : std::optional<int>(found - workers.begin());
  }
  int64_t in_slots(uint64_t bytes) const {
    return static_cast<int64_t>(divide_up(bytes, builder_.slot_bytes()));
  }

  void take_stock(Storage& storage) {
    logs_.has_saved_any(storage) ? crews_.resume(storage) : crews_.begin(storage);
    ChangedStreams all = builder_.changed();
    for (int index = first_incoming_; index < end_of_incoming_; ++index) {
      all.incoming.push_back(index);
    }
    for (int index = first_outgoing_; index < end_of_outgoing_; ++index) {
      all.outgoing.push_back(index);
    }
    note_lengths(all);
    for (const int index : all.incoming) note_saved(index, storage.saved(index));
  }

  void note_lengths(const ChangedStreams& changed) {
    const Schedule& schedule = builder_.schedule();
    const auto slots_of = [&](const Stream& stream) {
      return in_slots(stream.length(builder_.slot_bytes()));
    };
    arrivals_.resize(schedule.incoming.size());
    for (const int index : changed.incoming) {
      const Stream& stream = schedule.incoming[index];
      if (logs_.writer_of(index) || stream.peer == planning_.self) continue;
      const bool has_results = std::string_view(stream.phase) == kPhasesOfRow.results;
      arrivals_[index] = has_results ? Arrivals::kResults : Arrivals::kOther;
      balance_.note_length(kSum, index, slots_of(stream));
    }
    for (const int index : changed.outgoing) {
      if (logs_.is_log(index)) continue;
      balance_.note_length(kSpread, index, slots_of(schedule.outgoing[index]));
    }
  }

  // In slots, between the worker and each other host of the row.
  int64_t load_of(int home, Duty duty, int slice) const {
    const uint64_t bytes = streams_.block_of(partners_[home].seat, slice).length;
    return in_slots(duty == kSum ? bytes << input_widening(planning_) : bytes);
  }

  int64_t cost_of(int home, Duty duty, int slice) const {
    return load_of(home, duty, slice) * (call_->grid.rows[partners_[home].seat.row].owners() - 1);
  }

  // Counts what this host carries if a block stays at home, or with a `sign` of -1 ceases to.
  void expect(int home, Duty duty, int slice, int sign) {
    if (home == own_) {
      balance_.expect(duty, sign * cost_of(own_, duty, slice));
    } else if (partners_[home].seat.row == columns_.own_seat().row) {
      balance_.expect(duty == kSum ? kSpread : kSum, sign * load_of(home, duty, slice));
    }
  }

  void assign(int home, Duty duty, int worker) {
    expect(home, duty, streams_.decided(home, duty), -1);
    if (home == own_ && duty == kSpread && worker == kHomeItself) {
      unspread_ += cost_of(own_, duty, streams_.decided(home, duty));
    }
    duties_handed_over_ += home == own_ && worker != kHomeItself ? 1 : 0;
    streams_.assign(home, duty, worker);
  }

  bool has_decided_all(int home) const {
    return std::ranges::all_of(
        kDuties, [&](Duty duty) { return streams_.decided(home, duty) == slice_count(); });
  }

  // A daemon that finds this host's log empty takes it that no deputy's streams have been used.
  void read_records(Storage& storage) {
    if (!logs_.has_saved_any(storage)) return;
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
          balance_.note_given(duty, *deputy, cost_of(home, duty, streams_.decided(home, duty)));
        }
        assign(home, duty, worker);
      }
    }
    if (const std::optional<int> deputy = as_own_deputy(partners_[home].seat)) {
      balance_.hear(*deputy, record.standing);
      if (is_behind_()) balance_.forget_pace(*deputy);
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
        std::min(operands_sent_ + kSumsAhead + call_->slices_in_latency + further,
                 1 + kQuickestStart * operands_sent_);
    const int sums = std::max(static_cast<int>(by_operands), streams_.count_partials(storage) + 1);
    const int results = streams_.count_results(storage);
    // Results may come all at once, and then only what this host has spread shows its pace.
    const auto unspread = static_cast<double>(unspread_) / static_cast<double>(usual_cost_);
    const int by_backlog = streams_.decided(own_, kSpread) + further +
                           static_cast<int>(std::floor(kMostUnspread - unspread));
    const int ahead = static_cast<int>(kSpreadsAhead + call_->slices_in_latency) + further;
    const int spreads =
        std::min(by_backlog, std::max(results + 1, std::min(results + ahead, sums - 1)));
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

  int further_in_record() const {
    const int64_t packets =
        call_->are_packets_dear ? kDataPacketsPerDearRecord : kDataPacketsPerRecord;
    const int64_t slices = packets * std::ssize(partners_) / (2 * usual_cost_);
    return std::max(1, std::min(static_cast<int>(slices), slice_count() / kFewestRecords));
  }

  void write_record(Storage& storage) {
    const ByDuty<int> wanted = slices_to_decide(storage, further_in_record());
    Decisions record{.standing = balance_.standing()};
    record.standing.rate = static_cast<uint32_t>(std::lround(100 * rate_of_cables_()));
    // A call gets only what earlier ones leave of each link, which says nothing of a host's pace.
    const bool may_hand_over = !is_behind_();
    for (const Duty duty : kDuties) {
      const int first = streams_.decided(own_, duty);
      const int blocks = std::clamp(wanted[duty] - first, 0, Decisions::kMostBlocks);
      const std::span workers(record.workers[duty]);
      for (int block = 0; block < blocks; ++block) {
        const auto has_room = [&](int deputy) {
          const auto chosen = std::ranges::count(workers.first(block), deputy);
          return may_hand_over && streams_.may_assign(own_, duty, deputy, static_cast<int>(chosen));
        };
        workers[block] = static_cast<uint8_t>(
            balance_.choose(duty, cost_of(own_, duty, first + block), record.standing, has_room));
      }
      record.blocks[duty] = static_cast<uint8_t>(blocks);
    }
    logs_.write(record, storage);
    streams_.put_operands_first(balance_.is_handing_over(kSpread));
  }

  std::shared_ptr<SlicedCall> call_;
  const std::vector<Partner>& partners_ = call_->partners;
  const int own_ = call_->own;
  int first_incoming_;  // Of the streams that this lane begins with.
  int first_outgoing_;
  int end_of_incoming_ = 0;
  int end_of_outgoing_ = 0;
  Builder builder_;
  Planning planning_;
  std::vector<Slice> slices_;
  Columns columns_;
  DecisionLogs logs_;
  Crews crews_;
  BlockStreams streams_;
  Balance balance_;

  std::vector<Arrivals> arrivals_;  // By incoming stream.
  std::vector<int> with_news_;  // Partners whose logs may have records that have not been taken.
  std::optional<std::pair<HostId, uint16_t>> unknown_stream_;  // That a peer has just opened.
  int64_t open_logs_;
  double operands_sent_ = 0;  // In slices, to the worker that has taken most.
  int64_t unspread_ = 0;      // Slots of the results that it has kept to itself, and not delivered.
  int64_t usual_cost_ = in_slots(call_->grid.slice_bytes);
  int duties_handed_over_ = 0;
  std::function<double()> rate_of_cables_ = [] { return 0; };
  std::function<bool()> is_behind_ = [] { return false; };
  Forecast forecast_;
  Status status_;
};

}  // namespace

Result<CallPlan> plan_lanes(const std::shared_ptr<SlicedCall>& call) {
  const uint64_t record_bytes = call->lanes * record_bytes_of_lane(*call);
  Schedule schedule{.scratch_bytes = record_bytes, .record_bytes = record_bytes};
  std::unique_ptr<SlicedLane> first;
  std::unique_ptr<SlicedLane>* last = &first;
  for (int lane = 0; lane < call->lanes; ++lane, last = &(*last)->next) {
    *last = std::make_unique<SlicedLane>(call, lane, std::move(schedule));
    Result<Schedule> with_lane = (*last)->begin();
    if (!with_lane) return with_lane.error();
    schedule = std::move(*with_lane);
  }
  stagger_columns(*call, schedule);
  size_t added_by_lane = 0;
  for (SlicedLane* lane = first.get(); lane != nullptr; lane = lane->next.get()) {
    added_by_lane = std::max(added_by_lane, lane->go_on_after(schedule));
  }
  schedule.most_streams =
      std::max(schedule.incoming.size(), schedule.outgoing.size()) + added_by_lane * call->lanes;
  if (Status fits = check_count_of_streams(schedule, call->self); !fits) return fits.error();
  return CallPlan{std::move(schedule), std::move(first)};
}

}  // namespace weft
