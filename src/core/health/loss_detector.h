#pragma once

#include <array>
#include <bit>
#include <bitset>
#include <map>
#include <optional>

#include "core/base/ring.h"
#include "core/health/fabric_map.h"
#include "core/health/loss_evidence.h"

namespace weft {

// A stream of probes of one size round a cable's loops, and what their fates show. Probes travel in
// the priority class, where data cannot crowd them out, so a lost one all but surely means a fault.
class LossDetector {
 public:
  using Direction = Loops::Kind;
  using LoopSet = std::bitset<Loops::kKinds>;

  LossDetector(const Loops& loops, int length, uint64_t id);

  // A new stream, which starts with what LossEvidence::after_stall() keeps of this one.
  LossDetector after_stall(uint64_t id) const;

  uint64_t id() const { return id_; }
  size_t in_flight() const { return in_flight_; }
  double break_even() const { return length_ > 0 ? LossEvidence::kQuick : LossEvidence::kStrict; }

  // Takes the `wanted` loops in turn, by no more than their first so many routes. The cable's own
  // loop serves if none of them has any.
  Packet next_probe(LoopSet wanted, size_t routes, NodeId self, Instant now);

  // If the probe had been counted as lost, returns its loop, whose losses then prove nothing.
  std::optional<Loops::Kind> probe_returned(uint64_t number, Instant now);

  // Counts the probes that have returned, and as lost those that were sent by `overdue`.
  void count(Instant overdue, Instant now);
  Instant oldest_sent_at() const { return probes_.empty() ? kNever : probes_.front().sent_at; }

  const LossEvidence& evidence(Loops::Kind loop) const { return loops_[loop].evidence; }
  void forget(Loops::Kind loop) { loops_[loop] = {.evidence = LossEvidence(break_even())}; }
  void note_stall(Loops::Kind loop) { loops_[loop] = {.evidence = evidence(loop).after_stall()}; }

  // By how many probes a loop has lost more than the prober's own cable can explain.
  int excess(Loops::Kind loop) const;

  // A detour crosses other cables too, so its losses say little until each of several detours that
  // share only this direction has lost. This is when that last happened.
  Instant all_lost_at(Direction direction) const { return loops_[direction].all_lost_at; }

  // How many detours that was, from the first.
  int all_lost_among(Direction direction) const { return loops_[direction].all_lost_among; }

  // Whether this direction's detours have lost every probe while the cable's own loop carried many.
  // A fault of this cable cannot do that, so those detours are broken elsewhere.
  bool has_broken_detours(Direction direction) const {
    return loops_[direction].has_broken_detours;
  }

  // How many of the first so many detours have lost since then.
  int set_aside_among(int first) const {
    const uint64_t either = loops_[Loops::kUp].set_aside | loops_[Loops::kDown].set_aside;
    return std::popcount(either & ((uint64_t{1} << first) - 1));
  }

  // The detours that have lost so far stay set aside, but must lose again to count as all lost.
  void outdate_losses(Direction direction) {
    loops_[direction].has_old_losses = loops_[direction].set_aside != 0;
  }

  // When the latest probe left that is known to have crossed this direction.
  Instant crossed_at(Direction direction) const {
    return std::max(loops_[direction].returned_sent_at, loops_[Loops::kCable].returned_sent_at);
  }

  // The same for both, by the cable's own loop.
  Instant own_loop_crossed_at() const { return loops_[Loops::kCable].returned_sent_at; }

  // When the latest probe left that was lost on this loop.
  Instant lost_sent_at(Loops::Kind loop) const { return loops_[loop].lost_sent_at; }

  // These are of the cable's own loop, since the detector was made.
  int sent() const { return sent_; }
  int lost() const { return lost_; }
  double loss() const { return lost_ / std::max<double>(sent_, 1); }
  bool has_met_burst() const { return has_met_burst_; }

  // Whether many have returned in a row since. A steady loss that is heavy leaves no such lull.
  bool has_met_lull() const { return has_met_lull_; }

  // Whether the latest probes have been lost in a row after a lull. A steady loss takes single
  // ones.
  bool is_in_burst() const { return follows_lull_ && evidence(Loops::kCable).lost_in_a_row() >= 2; }

  // By how much the probes on either side of the latest lost one were slower than the quickest.
  Duration queueing_at_loss() const { return trip_at_loss_ - std::min(quickest_, trip_at_loss_); }

  // The least that this has been at any loss.
  Duration least_queueing_at_loss() const {
    return least_trip_at_loss_ ? *least_trip_at_loss_ - quickest_ : Duration();
  }

  // Clean probes from before a fault began would make any loss look mild. So a run of probes starts
  // anew whenever lost data says that the loss is heavy.
  void start_run() { sent_before_run_ = sent_; }
  int sent_in_run() const { return sent_ - sent_before_run_; }

  // Whether the prober's own cable has been dark, and has come back.
  bool has_outlived_outage() const { return has_outlived_outage_; }

 private:
  struct Probe {
    Instant sent_at;
    Loops::Kind loop;
    uint8_t route;
    uint8_t routes;    // That it was chosen from.
    bool has_control;  // Whether the control was being probed alongside.
    bool has_returned = false;
    Duration trip{};
  };

  struct Loop {
    LossEvidence evidence;
    int excess = 0;
    Instant returned_sent_at = Instant::min();
    Instant lost_sent_at = Instant::min();
    uint64_t set_aside = 0;  // A bit for each route that has lost since `all_lost_at`.
    bool has_old_losses = false;
    size_t turn = 0;
    Instant all_lost_at = Instant::min();
    int all_lost_among = 0;
    int crossings_while_dark = 0;  // Of the cable's own loop, while this one has lost every probe.
    bool has_broken_detours = false;
    int controls_while_dark = 0;  // The same for the control, with a loss of this one before each.
  };

  void count(const Probe& probe, Instant now);
  void note_trip(const Probe& probe);
  void note_crossing();
  void note_control_returned();

  const Loops& routes_;
  int length_;
  uint64_t id_;

  Ring<Probe> probes_;  // Not yet counted. The first has the number `counted_`.
  uint64_t counted_ = 0;
  size_t in_flight_ = 0;
  std::map<uint64_t, Loops::Kind> given_up_;
  int turn_ = 0;

  std::array<Loop, Loops::kKinds> loops_;
  int sent_ = 0;
  int sent_before_run_ = 0;
  int lost_ = 0;
  Duration quickest_ = Duration::max();
  Duration latest_trip_{};
  Duration trip_at_loss_{};
  std::optional<Duration> least_trip_at_loss_;
  bool has_met_burst_ = false;
  bool has_met_lull_ = false;
  bool follows_lull_ = false;  // Of the latest losses in a row.
  bool has_outlived_outage_ = false;
};

}  // namespace weft
