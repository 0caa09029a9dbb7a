// What a cable's probes show. cable_monitor.cc decides which to send.

#include <algorithm>
#include <cmath>

#include "core/health/cable_monitor.h"

namespace weft {
namespace {

// Full-size probes that must be lost beyond the control's. Small ones can afford twice as many.
constexpr int kExcessToFail = 10;
constexpr int kExcessForGray = 12;
constexpr int kFarLeavesForGray = 4;
constexpr int kLossesInABlackhole = 8;
constexpr int kLossesBeyondAnOverflow = 4 * kLossesInABlackhole;

// In this many probes a link that loses 1% all but surely loses some.
constexpr int kLongRun = 700;
constexpr int kVeryLongRun = 8 * kLongRun;

// A tenth, with room for the error of measuring.
constexpr double kTooSlowBelow = 0.108;

// Losses older than this many round trips lead to no verdict: the fault may have ended, and failing
// the link now would only waste its capacity.
constexpr int kFreshness = 100;

// But full-size probes can take this many packets' time to meet a few losses of 2%.
constexpr int kPacketsOfFreshness = 4000;

// On a slow fabric the probes that rule out a loss of 1% take minutes, but a healed link is held
// out for a minute at most. So a shorter run does after this time, if none was lost.
// A link that was lossy needs one in which a loss of 2% would have taken eight probes.
constexpr Duration kLongestFlawlessRun = 30s;
constexpr int kShortestFlawlessRun = 32;
constexpr int kShortestRunAfterLoss = 400;

// Each of a leaf's hosts tries again and again, so the more there are, the sooner one is lucky.
constexpr int kRunPerProber = 24;
int shortest_run_after_loss(const Census& census) {
  return std::clamp(kRunPerProber * census.hosts_on_leaf, kShortestRunAfterLoss, kLongRun);
}

// The cable's own loop adds up the losses of both directions. So it may lose too much to be mild,
// while neither direction loses enough to fail. A much longer run that has failed neither decides.
bool is_mild(const LossDetector& detector) {
  if (detector.sent_in_run() < kLongRun) return false;
  const bool is_mild_each_way =
      detector.sent_in_run() >= kVeryLongRun && detector.loss() <= 2 * LossEvidence::kQuick &&
      !detector.evidence(Loops::kUp).has_failed() && !detector.evidence(Loops::kDown).has_failed();
  return is_mild_each_way || (detector.loss() <= detector.break_even() &&
                              !detector.evidence(Loops::kCable).is_troubled());
}

// Where buffers are shallow, a host's own jitter is longer than any queue. The round trip has it.
// But unshaped links queue in sockets, which all classes share, so there the measured round trip
// includes the very queue that is to be recognized.
bool is_full_queue(Duration queueing, const Settings& settings, const Timing& timing) {
  const Duration jitter = settings.rate_is_nominal
                              ? std::min(timing.round_trip, timing.configured_round_trip())
                              : timing.round_trip;
  return queueing > std::max(timing.full_queue, jitter) / 2;
}

}  // namespace

// A verdict waits longer on a cable whose probes have been late, and its evidence must last so
// long.
Instant CableMonitor::fresh_since(Instant now) const {
  return now - std::max(round_trips(kFreshness), kPacketsOfFreshness * timing_.packet) - lateness_;
}

// A host's cable has one loop, which gets all of its probes. So many return while a verdict waits
// that they undo the evidence of each burst. That rightly forgives one burst, but not the next. A
// host's only cable stays in use whatever the verdict, so there the stricter proof costs nothing.
bool CableMonitor::is_repeated_burst(Direction direction, Size size) const {
  const OneWay& link = links_[direction];
  return up_.touches_host() && settings_.shape.planes > 1 && detectors_[size].has_met_lull() &&
         link.phase == LinkPhase::kConfirming && link.retracted_at > fresh_since(link.since);
}

CableMonitor::Proof CableMonitor::proof_against(Direction direction, Size size, Instant now) const {
  // Only small probes are many enough to tell 0.3% each way from a failure.
  if (size == kFull && small_probes_explain(kFaintLoss)) return {};
  if (is_cleared_by_own_loop(direction, size)) return {};
  const LossDetector& detector = detectors_[size];
  const Instant fresh = fresh_since(now);
  // Lost data lowers the proof that is needed only if some detour can bear it out.
  const bool is_expected =
      (size == kFull ? expected_loss(direction, now)
                     : links_[direction].reported.heavy_share(patience(), timing_, now)) > 0 &&
      map_.detours_to_include(loops_.routes[direction], up_, 1) > 0;
  const int excess = (is_expected ? kToLocate : kExcessToFail) * (size == kSmall ? 2 : 1);

  // Detours cross other cables too and overstate the loss, so the cable's own loop tells if it can.
  const Loops::Kind loop = telling_loop(direction);
  const LossEvidence& evidence = detector.evidence(loop);
  const bool is_heavy = (is_expected ? evidence.may_have_failed() : evidence.has_failed()) ||
                        is_repeated_burst(direction, size);
  const bool of_cable = is_heavy && evidence.lost_at() > fresh && detector.excess(loop) >= excess;
  if (!loops_.has_detours()) return {of_cable, of_cable};
  const LossEvidence& detours = detector.evidence(direction);
  return {of_cable, detector.all_lost_at(direction) > fresh && detector.excess(direction) > 0 &&
                        detector.all_lost_among(direction) >= fewest_detours(direction) &&
                        (is_expected ? detours.is_troubled() : detours.has_failed())};
}

bool CableMonitor::is_gray(Direction direction, Size size, Instant now) const {
  const OneWay& link = links_[direction];
  // Marking a link gray reduces its probing, so never mark one that loses in bursts: the probes
  // would then miss its next. Probes see too few losses to tell the direction, so reports do.
  if (link.state.condition != Condition::kHealthy || !is_whole() ||
      2 * link.reported.count() < reverse_of(direction).reported.count() ||
      detectors_[kSmall].has_met_burst() || !is_mild(detectors_[kSmall]) ||
      !(is_mild(detectors_[kFull]) ||
        (small_probes_explain(kFaintLoss) && detectors_[kFull].sent() >= kLongRun / 5))) {
    return false;
  }
  const LossDetector& detector = detectors_[size];
  // Control packets can fill the priority queue too, and then much data is lost as well.
  if (is_full_queue(detector.queueing_at_loss(), settings_, timing_)) return false;
  // Data lost to or from many other leaves points to this link and not to theirs, so the more there
  // are, the fewer probes must be lost, down to a single one.
  const int enough = std::clamp<int>(map_.leaves() - 1, kFarLeavesForGray - 1, kFarLeavesForGray);
  const int missing = std::max<int>(enough - link.reported.far_leaves(), 0);
  // So few may have been lost on the prober's own cable, though that has spared the control.
  const bool may_be_own = detector.evidence(Loops::kControl).has_lost() ||
                          own_failed_at_ >= detector.evidence(Loops::kCable).lost_at();
  const int excess =
      may_be_own ? kExcessForGray : std::min(missing * kExcessForGray / 2, kExcessForGray);
  return detector.evidence(Loops::kCable).lost_at() > fresh_since(now) &&
         detector.excess(Loops::kCable) >= excess;
}

std::optional<LinkState> CableMonitor::find_loss(Direction direction, Instant now) const {
  if (links_[direction].state.failed()) return std::nullopt;
  for (const Size size : {kSmall, kFull}) {
    const LossDetector& detector = detectors_[size];
    const LossEvidence& evidence =
        detector.evidence(loops_.has_detours() ? direction : Loops::kCable);
    LinkState state{.link = links_[direction].state.link, .spares_small_packets = size == kFull};
    double loss = detector.loss();
    const Proof proof = proof_against(direction, size, now);
    if (proof.of_cable && proof.of_direction) {
      // Between two bursts, only the whole run tells how much is lost.
      if (evidence.is_troubled()) loss = evidence.loss();
      loss = evidence.lost_in_a_row() >= kLossesInABlackhole ? 1 : std::min(loss, 0.99);
      // Control packets can overflow the priority queue. A faulty link also loses some without a
      // queue, or goes on losing all.
      if (is_full_queue(detector.least_queueing_at_loss(), settings_, timing_) &&
          evidence.lost_in_a_row() < kLossesBeyondAnOverflow) {
        continue;
      }
      state.condition = loss == 1 ? Condition::kBlackholed : Condition::kLossy;
    } else if (is_gray(direction, size, now)) {
      state.condition = Condition::kGray;
    } else {
      continue;
    }
    state.loss_in_ten_thousand = static_cast<uint16_t>(std::ceil(loss * 10'000));
    return state;
  }
  return std::nullopt;
}

bool CableMonitor::is_silent() const {
  return is_in(LinkPhase::kConfirming) &&
         detectors_[kSmall].evidence(Loops::kCable).lost_in_a_row() >= kLossesInABlackhole;
}

bool CableMonitor::has_lost_leaf_since(Instant time) const {
  const LossEvidence& to_leaf =
      detectors_[kSmall].evidence(up_.touches_host() ? Loops::kCable : Loops::kControl);
  return to_leaf.lost_in_a_row() > 1 && to_leaf.lost_at() > time;
}

bool CableMonitor::has_measured_in_probation(Direction direction) const {
  const OneWay& link = links_[direction];
  return link.phase == LinkPhase::kProbation && measured_at_ >= link.since;
}

std::optional<LinkState> CableMonitor::find_rate(Direction direction) const {
  const double share = meter_ ? meter_->share(direction).value_or(1) : 1;
  const Condition condition = share < kTooSlowBelow ? Condition::kTooSlow : Condition::kSlow;
  const LinkState& state = links_[direction].state;
  // The probes that a crawling link held back may have got it called lossy or blackholed.
  const bool is_relabelled =
      condition == Condition::kTooSlow && !state.is_slow() && has_measured_in_probation(direction);
  if (share == 1 || (condition <= state.condition && !is_relabelled)) return std::nullopt;
  return LinkState{.link = state.link,
                   .condition = condition,
                   .rate_in_percent = static_cast<uint8_t>(std::lround(100 * share))};
}

// The control returns sooner than the other loops, so a short fault of the prober's own cable can
// take their probes and spare its. That is likely if they come late, or if it has met such faults.
// The loss must then go on while the verdict waits. In any case some probe must still come home.
bool CableMonitor::may_be_own_loss(Direction direction) const {
  if (up_.touches_host()) return false;
  const Instant since = links_[direction].since;
  if (detectors_[kSmall].crossed_at(Loops::kControl) < since) return true;
  return (lateness_ > 0s || is_control_troubled() || own_loss_at_ > since - patience()) &&
         std::ranges::none_of(detectors_, [&](const LossDetector& detector) {
           return detector.lost_sent_at(telling_loop(direction)) >= since;
         });
}

// Probes are given up early, to keep them moving, so a verdict waits for any that were only late.
// Unless later ones have come through, a switch that is a process may merely be stalled. So may the
// host's kernel, which only the control would show, and a host's own cable has none but the host's
// other ports. With those, a collective keeps to a plan for all ports until the verdict.
Instant CableMonitor::confirmed_at() const {
  Instant latest = Instant::min();
  for (const Direction direction : Loops::kDirections) {
    const OneWay& link = links_[direction];
    if (link.phase != LinkPhase::kConfirming) continue;
    if (link.awaits_loss) return kNever;
    const bool is_flowing = detectors_[kSmall].crossed_at(direction) >= link.since;
    const bool may_be_host =
        up_.touches_host() && other_port_answered_at_ < link.since + timing_.probe_return;
    const Duration stall =
        std::max({settings_.stall_allowance, may_be_host ? timing_.host_stall : 0s,
                  up_.touches_host() ? 0s : settings_.spine_stall});
    const Duration wait = std::max(patience() - timing_.probe_return, is_flowing ? 0s : stall);
    latest = std::max(latest, link.since + lateness_ + wait);
    // While answers still come out of a slow cable's queue, the probes may be behind them.
    if (!is_flowing) latest = std::max(latest, answered_at_ + timing_.probe_return);
  }
  return latest == Instant::min() ? kNever : latest;
}

bool CableMonitor::has_relapsed(Direction direction) const {
  const LinkState& state = links_[direction].state;
  if (state.is_slow() && meter_ && meter_->is_over() &&
      meter_->share(direction).value_or(0) < (state.failed() ? kTooSlowBelow : 1)) {
    return true;
  }
  return std::ranges::any_of(detectors_, [&](const LossDetector& detector) {
    const LossEvidence& cable = detector.evidence(Loops::kCable);
    if (state.condition == Condition::kGray) return cable.has_lost();
    if (!cable.is_troubled()) return false;
    if (telling_loop(direction) == direction) {
      return detector.all_lost_at(direction) != Instant::min();
    }
    // The other direction may be at fault, and have no verdict. But detours would miss a burst.
    return !loops_.has_detours() || detector.has_met_burst() ||
           detector.evidence(direction).is_troubled();
  });
}

bool CableMonitor::has_recovered(Direction direction, Instant now) const {
  const OneWay& link = links_[direction];
  const LossDetector& detector = detectors_[link.state.spares_small_packets ? kFull : kSmall];
  const LossEvidence& cable = detector.evidence(Loops::kCable);
  const int shortest_run = link.state.condition == Condition::kLossy
                               ? shortest_run_after_loss(timing_.census)
                               : kShortestFlawlessRun;
  const auto is_sound = [&](const LossEvidence& evidence) {
    return evidence.is_sound() ||
           (now >= link.since + kLongestFlawlessRun && !evidence.has_lost() &&
            evidence.returned_in_a_row() >= shortest_run);
  };
  return ((is_sound(cable) && !cable.is_troubled()) || is_sound(detector.evidence(direction))) &&
         detectors_[kFull].crossed_at(direction) >= link.since && (!meter_ || meter_->is_over()) &&
         now >= link.since + map_.probation(link.state, timing_, link.since);
}

}  // namespace weft
