#include "core/health/loss_detector.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "core/wire/health_messages.h"

namespace weft {
namespace {

constexpr size_t kMostGivenUp = 1024;

// If the prober's own cable is at fault, the control loses as often as the other loops. So each of
// its losses cancels several of theirs. The bound lets the count recover from a long outage.
constexpr int kLossesPerControlLoss = 4;
constexpr int kMostExcess = 24;

constexpr int kLossesInABurst = 3;
constexpr int kReturnsInALull = 64;
constexpr int kLossesInAnOutage = 8;

// The cable's own loop returns so often amid an outage of the detours only if that lies elsewhere.
constexpr int kCrossingsThatClear = 16;

// A prober's own lossy cable spares any loop as often as the control. So a loop that never returns
// while the control does so often is at fault itself, but for one time in two to this power.
constexpr int kControlsThatConvict = 24;

}  // namespace

LossDetector::LossDetector(const Loops& loops, int length, uint64_t id)
    : routes_(loops), length_(length), id_(id) {
  for (int kind = 0; kind < Loops::kKinds; ++kind) forget(static_cast<Loops::Kind>(kind));
}

LossDetector LossDetector::after_stall(uint64_t id) const {
  LossDetector next(routes_, length_, id);
  for (int kind = 0; kind < Loops::kKinds; ++kind) {
    next.loops_[kind].evidence = loops_[kind].evidence.after_stall();
  }
  return next;
}

Packet LossDetector::next_probe(LoopSet wanted, size_t routes, NodeId self, Instant now) {
  for (int kind = 0; kind < Loops::kKinds; ++kind) {
    if (routes_.routes[kind].empty()) wanted.reset(kind);
  }
  const bool has_control = wanted[Loops::kControl] || routes_.routes[Loops::kControl].empty();
  if (wanted.none()) wanted.set(Loops::kCable);
  do {
    turn_ = (turn_ + 1) % Loops::kKinds;
  } while (!wanted[turn_]);
  Loop& loop = loops_[turn_];
  routes = std::min(routes, routes_.routes[turn_].size());
  size_t route = 0;
  for (size_t left = routes; left > 0; --left) {
    route = loop.turn++ % routes;
    if ((loop.set_aside >> route & 1) == 0) break;
  }
  probes_.push({now, static_cast<Loops::Kind>(turn_), static_cast<uint8_t>(route),
                static_cast<uint8_t>(routes), has_control});
  ++in_flight_;
  return make_probe(self, routes_.routes[turn_][route], id_, counted_ + probes_.size() - 1,
                    length_);
}

std::optional<Loops::Kind> LossDetector::probe_returned(uint64_t number, Instant now) {
  if (number - counted_ >= probes_.size()) {
    const auto late = given_up_.find(number);
    return late == given_up_.end() ? std::nullopt : std::optional(late->second);
  }
  if (std::exchange(probes_[number - counted_].has_returned, true)) return std::nullopt;
  probes_[number - counted_].trip = now - probes_[number - counted_].sent_at;
  --in_flight_;
  count(Instant::min(), now);
  return std::nullopt;
}

void LossDetector::count(Instant overdue, Instant now) {
  for (; !probes_.empty() && (probes_.front().has_returned || probes_.front().sent_at <= overdue);
       ++counted_) {
    const Probe probe = probes_.pop();
    count(probe, now);
    if (probe.has_returned) continue;
    --in_flight_;
    given_up_.emplace(counted_, probe.loop);
    if (given_up_.size() > kMostGivenUp) given_up_.erase(given_up_.begin());
  }
}

void LossDetector::note_trip(const Probe& probe) {
  if (!probe.has_returned) {
    trip_at_loss_ = latest_trip_;
    return;
  }
  if (evidence(Loops::kCable).lost_in_a_row() > 0) {
    trip_at_loss_ = std::max(trip_at_loss_, probe.trip);
    least_trip_at_loss_ = std::min(least_trip_at_loss_.value_or(trip_at_loss_), trip_at_loss_);
  }
  latest_trip_ = probe.trip;
  quickest_ = std::min(quickest_, probe.trip);
}

void LossDetector::note_crossing() {
  for (const Direction direction : Loops::kDirections) {
    Loop& detours = loops_[direction];
    const bool is_dark = detours.evidence.lost_in_a_row() >= kLossesInAnOutage;
    detours.crossings_while_dark = is_dark ? detours.crossings_while_dark + 1 : 0;
    detours.has_broken_detours |= detours.crossings_while_dark >= kCrossingsThatClear;
  }
}

void LossDetector::note_control_returned() {
  for (const Loops::Kind kind : {Loops::kUp, Loops::kDown, Loops::kCable}) {
    Loop& loop = loops_[kind];
    loop.controls_while_dark += loop.lost_sent_at > loops_[Loops::kControl].returned_sent_at;
  }
}

int LossDetector::excess(Loops::Kind loop) const {
  const int controls = loops_[loop].controls_while_dark;
  if (controls >= kControlsThatConvict) return kMostExcess;
  const bool is_open = controls > 0 && evidence(loop).lost_in_a_row() >= kLossesInAnOutage &&
                       evidence(Loops::kControl).lost_in_a_row() < kLossesInAnOutage;
  return is_open ? std::max(loops_[loop].excess, 0) : loops_[loop].excess;
}

void LossDetector::count(const Probe& probe, Instant now) {
  Loop& loop = loops_[probe.loop];
  if (probe.loop == Loops::kControl && probe.has_returned) note_control_returned();
  if (probe.loop == Loops::kCable) {
    note_trip(probe);
    if (probe.has_returned) note_crossing();
    if (loop.evidence.lost_in_a_row() == 0) {
      follows_lull_ = loop.evidence.returned_in_a_row() >= kReturnsInALull;
    }
  }
  has_outlived_outage_ |= probe.loop == Loops::kControl && probe.has_returned &&
                          loop.evidence.lost_in_a_row() >= kLossesInAnOutage;
  loop.evidence.count(!probe.has_returned, now);
  if (probe.loop == Loops::kCable) {
    ++sent_;
    lost_ += !probe.has_returned;
    has_met_burst_ |= loop.evidence.lost_in_a_row() >= kLossesInABurst;
    has_met_lull_ |= has_met_burst_ && loop.evidence.returned_in_a_row() >= kReturnsInALull;
  }
  if (probe.has_returned) {
    loop.returned_sent_at = probe.sent_at;
    loop.controls_while_dark = 0;
    return;
  }
  loop.lost_sent_at = probe.sent_at;
  if (probe.loop == Loops::kControl) {
    for (Loop& each : loops_) {
      each.excess = std::max(each.excess - kLossesPerControlLoss, -kMostExcess);
    }
    return;
  }
  loop.excess = std::min(loop.excess + probe.has_control, kMostExcess);
  // A route that loses is set aside, so that probes gather on any that is sound.
  loop.set_aside |= uint64_t{1} << probe.route;
  if (std::countr_one(loop.set_aside) < probe.routes) return;
  loop.set_aside = 0;
  if (std::exchange(loop.has_old_losses, false)) return;
  loop.all_lost_at = now;
  loop.all_lost_among = probe.routes;
}

}  // namespace weft
