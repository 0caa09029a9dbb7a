#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "core/base/random.h"
#include "core/collective/sliced/deputies.h"

namespace weft {

// How far a host has come, in slots.
struct Standing {
  ByDuty<uint32_t> left{};  // To receive, and to send.
  ByDuty<uint32_t> done{};
  uint32_t results = 0;  // Of what it has received, those that are sent to its whole row.
  uint32_t rate = 0;  // That its cables are known to have, in percent of a port. Zero if none is.
};

// How this host and each of its deputies stand, and so who should take a block. Amounts are in
// slots, and a duty stands for the direction that it loads.
//
// It needs no clock, and no verdict on anybody. A host is behind if it would finish after its
// deputies, by what each has left and by its pace: how much each has lately sent beside the other,
// or what their cables are known to carry. What a host receives says less, since it may be waiting
// for others. It counts only for sums, and only while this host lags in the results that reach its
// whole row at once.
class Balance {
 public:
  // `unit` is the slots of a usual duty, and `least_lead` counts in those. `room_abroad` is as in
  // SlicedCall.
  Balance(const std::vector<Seat>& workers, double unit, double least_lead,
          std::optional<double> room_abroad, uint64_t seed);

  // What this host is to carry for blocks on which nothing is decided, if their homes keep them.
  void expect(Duty duty, int64_t slots) { own_[duty].expected += slots; }

  // For one of this host's streams of data. The second returns the increase.
  void note_length(Duty duty, int stream, int64_t slots) { own_[duty].planned.note(stream, slots); }
  int64_t note_done(Duty duty, int stream, int64_t slots) {
    return own_[duty].done.note(stream, slots);
  }

  void note_results(int64_t slots) { results_ += slots; }

  Standing standing() const;
  void hear(int deputy, const Standing& standing);
  void forget_pace(int deputy) { deputies_[deputy].lately = deputies_[deputy].lately_here = {}; }
  void note_given(Duty duty, int deputy, int64_t cost);  // By another home.

  bool is_handing_over(Duty duty) const { return is_handing_over_[duty]; }

  // The worker for a duty of `cost` slots. If it is a deputy, takes them off `own`.
  int choose(Duty duty, int64_t cost, Standing& own,
             const std::function<bool(int deputy)>& has_room);

 private:
  struct Tally {
    std::vector<int64_t> by_stream;
    int64_t total = 0;

    int64_t note(size_t stream, int64_t slots);
  };

  struct Direction {
    int64_t expected = 0;
    Tally planned;
    Tally done;
  };

  struct Report {
    bool is_abroad = false;
    std::optional<ByDuty<int64_t>> left;  // With what it is known to have been given since.
    ByDuty<int64_t> done{};
    uint32_t rate = 0;
    bool may_have_slowed = false;
    bool has_more_results = false;
    ByDuty<int64_t> done_here{};  // When it came.
    ByDuty<double> lately{};      // Done between its reports. The older count for less.
    ByDuty<double> lately_here{};
    ByDuty<double> credit{};  // Its due of this host's duties, less those that it has had.
  };

  // The deputies in this host's row, or those abroad.
  struct Side {
    double margins = 0;
    int deputies = 0;
    int with_faster_cables = 0;

    bool has_faster_cables() const { return 2 * with_faster_cables > deputies; }
    double mean() const { return deputies > 0 ? margins / deputies : -HUGE_VAL; }
  };

  void follow_own_rate(uint32_t rate);
  std::array<Side, 2> compare_with_sides(Duty duty, const Standing& own) const;
  bool loads_uplinks(const Report& report) const { return report.is_abroad && room_abroad_; }
  bool may_help(const Report& report, const Standing& own) const;
  double measured_pace(const Report& report, Duty direction) const;
  double pace_of(const Report& report, Duty duty, const Standing& own) const;
  double lead_of(const Report& report, Duty duty, const Standing& own) const;
  double margin_of(const Report& report, Duty duty, const Standing& own) const;
  int take_turn(Duty duty, const std::vector<double>& margins);  // By worker.

  ByDuty<Direction> own_;
  int64_t results_ = 0;
  uint32_t own_rate_ = 0;
  std::vector<Report> deputies_;  // By worker.
  double unit_;
  double least_lead_;
  std::optional<double> room_abroad_;
  ByDuty<double> duties_for_uplinks_{};  // That they have room for now.
  ByDuty<bool> is_handing_over_{};
};

}  // namespace weft
