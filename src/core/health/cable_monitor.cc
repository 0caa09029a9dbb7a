#include "core/health/cable_monitor.h"

#include <algorithm>

namespace weft {
namespace {

// Small probes: two round each loop, enough to prove a blackhole, and enough to meet a loss of 2%.
constexpr int kSmallForCheck = 8;
constexpr int kSmallForBlackhole = 160;
constexpr int kSmallForLoss = 1024;

// Each report of loss buys more full-size probes than the last, so a link that keeps losing data is
// soon watched without a break, which is what it takes to meet a burst or a rare loss.
constexpr int kFullPerReport = 64;
constexpr int kFullWhenGray = 16;
constexpr int kSmallPerFull = 8;
constexpr int kSmallPerFullForBursts = 128;  // Dense enough for one burst to be proof.

// An overloaded host owes no more than this at a time, so that its probes keep in proportion to the
// losses that are reported. Once a probe is lost too, the test goes on as on any host.
constexpr int kFullWhenOverloaded = 4;

// Detours that must each lose a probe. Under heavy loss, small ones can afford twice as many.
constexpr int kDetoursToFail = 8;
constexpr double kHeavyLoss = 0.1;

// An expected loss is ruled out by a clean run in which it would have taken this many probes.
constexpr double kLossesToRuleOut = 8;
constexpr double kUsualLoss = 0.02;

// The reverse of a lossy link has the benefit of the doubt after so many probes without a verdict.
constexpr int kMostProbesInDoubt = 4000;

// On a fast link those fit between two bursts of loss. If the lossy direction loses in bursts, the
// test lasts for as long as a verdict may take.
constexpr Duration kWaitForBursts = 20ms;

// A fault of both directions is taken to lose at least one part in so many as much in the second.
constexpr int kMostAsymmetry = 4;

// How many losses chance may have spared the small probes on the cable's own loop.
constexpr int kLossesOfDoubt = 3;

// Until a loss is known to be heavy, full-size probes need only be frequent enough to find a
// failure within the promised 20 ms. On a fast link that takes a much smaller share.
constexpr Duration kBetweenUnhurriedProbes = 5us;

// A probation that has had so many probes back is likely to go on.
constexpr int kReturnsThatClear = 32;

// In round trips.
constexpr int kLongestWatch = 400;
constexpr int kMemory = 4000;
constexpr int kBetweenMeasurements = 50;

}  // namespace

CableMonitor::CableMonitor(const Settings& settings, const Timing& timing, const FabricMap& map,
                           const LinkTable& links, Random& random, Link up, Instant now)
    : settings_(settings),
      timing_(timing),
      map_(map),
      random_(random),
      up_(up),
      loops_(map.loops_through(up)) {
  for (const Link link : {up, up.reversed()}) {
    links_[direction_of(link)].state = links.state_of(link);
    if (links.has_failed(link)) apply(direction_of(link), LinkEvent::kFailure, now);
  }
  for (const Direction direction : Loops::kDirections) {
    if (links_[direction].state.doubts_reverse) test_reverse_of(direction, now);
  }
  for (const int length : {0, settings_.slot_bytes()}) {
    detectors_.emplace_back(loops_, length, random_.next());
  }
  check(now);
}

void CableMonitor::apply(Direction direction, LinkEvent event, Instant now) {
  OneWay& link = links_[direction];
  const LinkPhase next = after(link.phase, event);
  if (std::exchange(link.phase, next) != next) link.since = now;
  if (event == LinkEvent::kLoss) lost_at_ = now;
}

void CableMonitor::restart(Instant now) {
  for (const LossDetector& detector : std::exchange(detectors_, {})) {
    detectors_.push_back(detector.after_stall(random_.next()));
  }
  for (const Direction direction : Loops::kDirections) {
    apply(direction, LinkEvent::kRetracted, now);
    links_[direction].retracted_at = Instant::min();
  }
  check(now);
}

void CableMonitor::check(Instant now) {
  active_at_ = now;
  if (links_[0].state.failed() && links_[1].state.failed()) return;
  small_owed_ = std::max(small_owed_, kSmallForCheck);
  full_owed_ = std::max(full_owed_, 1);
}

void CableMonitor::measure_rate(Instant now) {
  // A host's own cable has no control to tell its rate from the host's jitter.
  if (up_.touches_host() || settings_.rate_is_nominal || (meter_ && !meter_->is_over())) return;
  const int known = std::min(links_[0].state.rate_in_percent, links_[1].state.rate_in_percent);
  meter_.emplace(loops_, timing_, settings_.slot_bytes(), known / 100.0, random_.next(), now);
  measured_at_ = now;
}

void CableMonitor::receive(const LossReport& report, Instant now) {
  active_at_ = now;
  if (measured_at_ < now - kBetweenMeasurements * timing_.round_trip) measure_rate(now);
  full_owed_ = std::max(full_owed_, 1);
  if (report.losses == 0) return;
  const Direction direction = direction_of(report.link);
  OneWay& link = links_[direction];
  apply(direction, LinkEvent::kLoss, now);
  const bool had_several = link.reported.has_several_losses();
  const bool had_heavy = link.reported.has_been_heavy();
  link.reported.add(report, timing_, now);
  if (link.reported.heavy_share(0s, timing_, now) > 0) detectors_[kSmall].start_run();
  // Where a gray link explains some loss, all that is left to see is whether it has got worse.
  if (report.is_explained || link.state.condition == Condition::kGray) {
    full_owed_ = std::max(full_owed_, kFullWhenGray);
    return;
  }
  // A packet or two that seem lost were most often only late, and a lossy link soon takes more.
  if (!link.reported.has_several_losses()) return check(now);
  // Those first few may have been another link's, and the probes spent before this one's fault.
  if (!had_several || had_heavy != link.reported.has_been_heavy()) small_owed_ = kSmallForLoss;
  full_owed_ = std::max(full_owed_, kFullPerReport * link.reported.count());
}

void CableMonitor::start_probation(Instant now) {
  if (is_in(LinkPhase::kProbation) || is_in(LinkPhase::kConfirming)) return;
  for (const Direction direction : Loops::kDirections) {
    const LinkState& state = links_[direction].state;
    if (state.condition == Condition::kHealthy || state.is_slow_host_cable()) continue;
    apply(direction, LinkEvent::kTurn, now);
    if (state.is_slow()) measure_rate(now);
    for (LossDetector& detector : detectors_) {
      detector.forget(direction);
      detector.forget(Loops::kCable);
    }
  }
  check(now);  // The other direction may have failed as well.
}

bool CableMonitor::follow(const LinkState& state, Instant now) {
  const Direction direction = direction_of(state.link);
  LinkState& held = links_[direction].state;
  if (state.condition == held.condition && state.doubts_reverse != held.doubts_reverse) {
    held = state;
    if (!state.doubts_reverse) reverse_test_.reset();
    if (state.doubts_reverse && !reverse_test_) test_reverse_of(direction, now);
    return true;
  }
  if (overflows(state) && held.condition == Condition::kHealthy) return true;
  if (!is_whole() || !state.failed()) return false;
  held = state;
  test_reverse_of(direction, now);
  apply(direction, LinkEvent::kFailure, now);
  small_owed_ = full_owed_ = 0;
  check(now);
  return true;
}

void CableMonitor::test_reverse_of(Direction lossy, Instant now) {
  const LinkState& state = links_[lossy].state;
  if (state.condition != Condition::kLossy || reverse_of(lossy).state.failed()) return;
  if (!loops_.has_detours() && !state.doubts_reverse) return;
  const bool has_bursts = !detectors_.empty() && detectors_[kSmall].has_met_lull();
  reverse_test_ = {.direction = Loops::reverse_of(lossy),
                   .size = state.spares_small_packets ? kFull : kSmall,
                   .losses_since = fresh_since(now),
                   .doubt_at = state.doubts_reverse ? kNever : now + timing_.before_doubt(),
                   .lasts_until = has_bursts ? now + kWaitForBursts : now,
                   .probes_left = loops_.has_detours() ? kMostProbesInDoubt : 0,
                   .losses_before = reverse_of(lossy).reported.losses()};
}

// A loss is reported against every link of its path, so it is no sign against this one if another
// has since been found at fault. Nor are a few losses, beside the many of the lossy direction:
// a link that is only gray may have taken them, and would not be found for long.
CableMonitor::LostData CableMonitor::data_lost_in(const ReverseTest& test) const {
  const OneWay& link = links_[test.direction];
  if (!link.reported.has_been_heavy() &&
      kMostAsymmetry * link.reported.losses() < reverse_of(test.direction).reported.losses()) {
    return LostData::kNone;
  }
  LostData lost = LostData::kNone;
  for (const auto& [far_leaf, at] : link.reported.lost_at()) {
    if (at < test.losses_since) continue;
    if (!map_.is_loss_explained(link.state.link, far_leaf, at - patience())) {
      return LostData::kUnexplained;
    }
    lost = LostData::kExplained;
  }
  return lost;
}

bool CableMonitor::is_testing_reverse() const {
  if (!reverse_test_) return false;
  if (reverse_test_->doubt_at == kNever) return true;
  return !reverse_test_->is_resting && data_lost_in(*reverse_test_) == LostData::kUnexplained;
}

std::optional<CableMonitor::Doubt> CableMonitor::review_doubt(Instant now) {
  if (!reverse_test_) return std::nullopt;
  ReverseTest& test = *reverse_test_;
  const OneWay& link = links_[test.direction];
  const LostData lost = data_lost_in(test);
  const LossEvidence& detours = detectors_[test.size].evidence(test.direction);
  const bool is_groundless = test.doubt_at == kNever && lost == LostData::kExplained;
  // Full-size probes are too dear to rule out more than a like fault. Small ones must meet bursts.
  const double like = reverse_of(test.direction).state.loss_in_ten_thousand / 10'000.0 / 2;
  double loss = test.size == kFull ? std::max(like, kUsualLoss) : kUsualLoss;
  // The first verdict rests on a few losses, and may overstate them threefold. And it came first
  // because these detours were lucky. So it takes more to clear a link that goes on losing data.
  if (lost == LostData::kUnexplained && link.reported.losses() >= test.losses_before + kToLocate) {
    loss = kUsualLoss / 2;
  }
  const bool is_confirming = link.phase == LinkPhase::kConfirming;
  const bool seems_sound = detours.returned_in_a_row() * loss >= kLossesToRuleOut ||
                           (test.probes_left <= 0 && !is_confirming);
  test.is_resting |= seems_sound;
  if ((seems_sound && now >= test.lasts_until) || (is_groundless && !is_confirming)) {
    reverse_test_.reset();
    return Doubt{link.state.link, false};
  }
  if (now < test.doubt_at) return std::nullopt;
  if (lost != LostData::kUnexplained) {
    reverse_test_.reset();
    return std::nullopt;
  }
  test.doubt_at = kNever;
  return Doubt{link.state.link, true};
}

// The cable's own loop crosses no other cable. But it always loses if the other direction does, so
// then only the detours can tell.
Loops::Kind CableMonitor::telling_loop(Direction direction) const {
  const OneWay& reverse = reverse_of(direction);
  const bool reverse_loses = (reverse.state.failed() && !reverse.state.is_slow()) ||
                             reverse.phase == LinkPhase::kConfirming;
  return reverse_loses && loops_.has_detours() ? direction : Loops::kCable;
}

// Where detours alone can tell, those that cross a link which has failed since they were chosen
// prove nothing, so others must lose too. The same goes for those that probes show to be broken.
int CableMonitor::fewest_detours(Direction direction) const {
  if (links_[direction].state.failed()) return 0;
  const std::vector<SegmentList>& detours = loops_.routes[direction];
  const int beyond_broken = detectors_[kSmall].has_broken_detours(direction)
                                ? std::min<int>(detours.size(), 2 * kDetoursToFail)
                                : 0;
  if (!reverse_of(direction).state.failed()) return beyond_broken;
  return std::max(beyond_broken, map_.detours_to_include(detours, up_, kToLocate));
}

// The other direction's probation takes the cable's own loop, which clears this one too. So does
// its confirmation, whose fault may spare probes of this size.
bool CableMonitor::is_cleared_by_own_loop(Direction direction, Size size) const {
  const LinkPhase reverse = reverse_of(direction).phase;
  return (reverse == LinkPhase::kProbation || reverse == LinkPhase::kConfirming) &&
         !detectors_[size].evidence(Loops::kCable).has_lost_lately();
}

// What lost data says that full-size probes will lose in this direction, if that is enough to fail
// it.
double CableMonitor::expected_loss(Direction direction, Instant now) const {
  // A blackhole takes much of the data of every link that shares a path with it. So the loss must
  // last until small probes have had time to find that.
  const ReportedLoss& reported = links_[direction].reported;
  const double share = reported.heavy_share(patience(), timing_, now);
  if (share > 0) return small_probes_explain(share / 2) ? 0 : share;
  // Bit errors mostly harm both ways, so once one has failed a few reports are enough for the
  // other.
  const LinkState& reverse = reverse_of(direction).state;
  const bool shares_fault =
      reverse.failed() && reverse.spares_small_packets && reported.count() >= kToLocate;
  return shares_fault ? kUsualLoss : 0;
}

bool CableMonitor::expects_loss(Instant now) const {
  return std::ranges::any_of(Loops::kDirections, [&](Direction direction) {
    return !links_[direction].state.failed() && expected_loss(direction, now) > 0;
  });
}

int CableMonitor::least_cost_of_full(Instant now) const {
  const LossEvidence& cable = detectors_[kFull].evidence(Loops::kCable);
  const bool is_heavy = expects_loss(now) || is_testing_reverse() ||
                        (meter_ && meter_->may_be_too_slow()) ||
                        (cable.may_have_failed() && cable.loss() > kUsualLoss / 2);
  return is_heavy ? 1 : std::max(static_cast<int>(kBetweenUnhurriedProbes / timing_.packet), 1);
}

// A loss of 2% now and then spares a few hundred probes in a row. So while data and this
// direction's detours are being lost, small probes are not yet given up for the far slower
// full-size ones.
bool CableMonitor::small_may_be_lucky(Direction direction) const {
  const LossDetector& small = detectors_[kSmall];
  return links_[direction].reported.count() > 0 && small.evidence(direction).is_troubled() &&
         small.evidence(direction).has_lost_lately() &&
         small.evidence(Loops::kCable).returned_in_a_row() * kUsualLoss < kLossesToRuleOut &&
         is_whole();
}

// Whether they lose `least` or more, and about as often as full-size ones, which then need not
// hurry.
bool CableMonitor::small_probes_explain(double least) const {
  const LossDetector& small = detectors_[kSmall];
  const LossDetector& full = detectors_[kFull];
  // In a short run the bound below would pass several times the small probes' loss.
  if (full.evidence(Loops::kCable).may_have_failed() &&
      !small.evidence(Loops::kCable).may_have_failed()) {
    return false;
  }
  const bool may_be_lucky = small_may_be_lucky(Loops::kUp) || small_may_be_lucky(Loops::kDown);
  const int lost = small.lost() + (may_be_lucky ? kLossesOfDoubt : 0);
  return is_whole() && (small.excess(Loops::kCable) > 0 || may_be_lucky) &&
         lost > least * small.sent() && full.lost() < kToLocate + 2 * small.loss() * full.sent();
}

// Whether more probes of this size could well fail a link soon.
bool CableMonitor::is_undecided(Size size, Instant now) const {
  if (is_testing_reverse() && reverse_test_->size == size) return true;
  return std::ranges::any_of(Loops::kDirections, [&](Direction direction) {
    const Loops::Kind loop = telling_loop(direction);
    const bool is_open =
        links_[direction].phase == LinkPhase::kSuspect || links_[direction].awaits_loss;
    if (!is_open || detectors_[size].excess(loop) < 0) return false;
    // Detours that lose elsewhere would otherwise take most of that probation's probes.
    if (is_cleared_by_own_loop(direction, size) &&
        detectors_[size].evidence(Loops::kCable).returned_in_a_row() >= kReturnsThatClear) {
      return false;
    }
    const LossEvidence& evidence = detectors_[size].evidence(loop);
    if (size == kFull) {
      const double expected = expected_loss(direction, now);
      if (expected > 0) return evidence.returned_in_a_row() * expected < kLossesToRuleOut;
      if (small_probes_explain(kFaintLoss)) return false;
    }
    return (evidence.has_lost_lately() || (size == kSmall && small_may_be_lucky(direction))) &&
           (!is_marked(Condition::kGray) || evidence.may_have_failed());
  });
}

ProbeRate CableMonitor::rate_of(Size size, Instant now) const {
  // On a very slow link probes would be late, and spoil the measurement too.
  if (meter_ && meter_->may_be_too_slow()) return ProbeRate::kNone;
  if ((size == kSmall && small_owed_ > 0) || is_undecided(size, now)) return ProbeRate::kFast;
  const bool is_watched =
      full_owed_ > 0 || is_in(LinkPhase::kProbation) || is_in(LinkPhase::kConfirming);
  return is_watched ? ProbeRate::kRoutine : ProbeRate::kNone;
}

ProbeRate CableMonitor::rate(Instant now) const {
  const ProbeRate for_loss = std::max(rate_of(kSmall, now), rate_of(kFull, now));
  if (!meter_ || !meter_->has_probe(now)) return for_loss;
  // A link that is merely slow stays in use, so there is no hurry to mark it.
  return meter_->may_be_too_slow() ? ProbeRate::kFast : std::max(for_loss, ProbeRate::kRoutine);
}

int CableMonitor::small_per_full() const {
  if (!is_in(LinkPhase::kProbation)) {
    return detectors_[kSmall].has_met_burst() ? kSmallPerFullForBursts : kSmallPerFull;
  }
  const bool size_matters =
      links_[0].state.spares_small_packets || links_[1].state.spares_small_packets;
  return size_matters ? 1 : kSmallPerFullForBursts;
}

// Full-size probes are dear, so they take the control and the detours only after a loss.
LossDetector::LoopSet CableMonitor::loops_for(Size size, Instant now) const {
  LossDetector::LoopSet loops;
  const LossDetector& detector = detectors_[size];
  const bool is_searching = small_owed_ + full_owed_ > 0 || is_undecided(size, now);
  for (const Direction direction : Loops::kDirections) {
    const OneWay& link = links_[direction];
    if (link.phase == LinkPhase::kProbation) {
      const LossEvidence& cable = detector.evidence(Loops::kCable);
      // The cable's own loop may be losing in the other direction, and then only detours can tell.
      if (cable.has_lost()) loops.set(direction);
      if (!cable.has_failed()) loops.set(Loops::kCable);
    } else if (link.phase == LinkPhase::kConfirming ||
               (link.phase != LinkPhase::kFailed && is_searching)) {
      const Loops::Kind loop = telling_loop(direction);
      // A loop that has made its case leaves the budget to the other.
      const Proof proof = size == kFull ? proof_against(direction, size, now) : Proof();
      if (!proof.of_cable || proof.of_direction) loops.set(loop);
      const bool is_wanted = size == kSmall || expected_loss(direction, now) > 0;
      if (is_wanted || detector.evidence(loop).has_lost()) loops.set(Loops::kControl);
      // While data is being lost only the other way, this direction's detours would waste probes.
      const bool is_spared = link.reported.count() == 0 && is_whole() &&
                             reverse_of(direction).reported.count() >= kToLocate;
      if (proof.of_direction && !proof.of_cable && loop != direction) continue;
      if (is_wanted || (detector.evidence(loop).has_lost_lately() && !is_spared)) {
        loops.set(direction);
      }
    }
  }
  return loops;
}

Packet CableMonitor::next_probe(Instant now) {
  active_at_ = now;
  if (is_mid_train() ||
      (meter_ && meter_->has_probe(now) && (small_owed_ == 0 || meter_->may_be_too_slow()))) {
    Packet probe = meter_->next_probe(map_.self(), now);
    if (settings_.shape.planes > 1) meter_->allow_for_slow_departure(now);
    return probe;
  }
  // Only a full-size probe can clear a link, so those are never left out for long.
  const bool is_full_fast = rate_of(kFull, now) == ProbeRate::kFast;
  const bool is_small_fast = rate_of(kSmall, now) == ProbeRate::kFast;
  int along = is_small_fast ? kSmallPerFullForBursts : small_per_full();
  if (is_full_fast) along = is_small_fast ? least_cost_of_full(now) : 1;
  const bool is_expected = along == 1 && expects_loss(now);
  const bool small_go_first = small_owed_ > 0 && (!is_expected || is_in(LinkPhase::kConfirming));
  const Size size = small_go_first || small_in_a_row_ < along ? kSmall : kFull;
  // Detours on which even small probes are lost say nothing of this cable, so more must be tried.
  const bool is_narrow = size == kFull
                             ? detectors_[kSmall].set_aside_among(kToLocate) < kToLocate - 1
                             : is_whole() && detectors_[kSmall].loss() < kHeavyLoss;
  const int usual = !is_narrow                     ? 2 * kDetoursToFail
                    : is_expected && size == kFull ? kToLocate
                                                   : kDetoursToFail;
  const int detours = std::max({usual, fewest_detours(Loops::kUp), fewest_detours(Loops::kDown)});
  Packet probe = detectors_[size].next_probe(loops_for(size, now), detours, map_.self(), now);
  probe.sent_at = Timestamp::of(now);
  small_in_a_row_ = size == kSmall ? small_in_a_row_ + 1 : 0;
  if (reverse_test_ && reverse_test_->size == size) --reverse_test_->probes_left;
  int& owed = size == kSmall ? small_owed_ : full_owed_;
  owed = std::max(owed - 1, 0);
  return probe;
}

// Whether one direction has relapsed, while the other's detours return on time. The cable's own
// loop can then be late only in the first, and that must not undo the probation of the second.
bool CableMonitor::is_clearing_by_detours() const {
  return std::ranges::any_of(Loops::kDirections, [&](Direction direction) {
    return links_[direction].phase == LinkPhase::kProbation &&
           reverse_of(direction).phase == LinkPhase::kFailed &&
           detectors_[kSmall].evidence(direction).returned_in_a_row() >= kReturnsThatClear;
  });
}

void CableMonitor::probe_returned(const Packet& probe, Instant arrived_at, Instant now) {
  if (meter_ && meter_->id() == probe.stream_id) {
    return meter_->probe_returned(probe.offset, arrived_at, now);
  }
  const auto detector = std::ranges::find(detectors_, probe.stream_id, &LossDetector::id);
  if (detector == detectors_.end()) return;
  const std::optional<Loops::Kind> late = detector->probe_returned(probe.offset, now);
  if (!late || (*late == Loops::kCable && is_clearing_by_detours())) return;
  // Slowness is not loss. The count starts again, and probes are given longer.
  lateness_ = std::clamp(probe.sent_at.age_at(now), lateness_,
                         std::max(2 * lateness_, 2 * timing_.probe_patience));
  // A detour that the cable's own loop has overtaken was held up elsewhere, and spoils only its
  // like.
  const Instant sent_at = now - probe.sent_at.age_at(now);
  if (*late < Loops::kCable && detectors_[kSmall].own_loop_crossed_at() > sent_at) {
    for (LossDetector& each : detectors_) each.note_stall(*late);
  } else {
    restart(now);
  }
  // A probation that has ended for want of this probe would wait for all other hosts' turns, and
  // each of those would end in the same way.
  for (const Direction direction : Loops::kDirections) {
    OneWay& link = links_[direction];
    const std::optional<Instant> began_at = std::exchange(link.ended_probation_since, {});
    if (!began_at || link.phase != LinkPhase::kFailed) continue;
    const Instant ended_at = link.since;
    apply(direction, LinkEvent::kTurn, now);
    if (sent_at <= ended_at) link.since -= std::max(sent_at, *began_at) - *began_at;
  }
}

double CableMonitor::in_flight() const {
  const double small =
      std::max(0.125, static_cast<double>(kHeaderBytes) / (kHeaderBytes + settings_.slot_bytes()));
  return static_cast<double>(detectors_[kSmall].in_flight()) * small +
         static_cast<double>(detectors_[kFull].in_flight());
}

Instant CableMonitor::deadline(Instant now) const {
  const Instant oldest =
      std::min(detectors_[kSmall].oldest_sent_at(), detectors_[kFull].oldest_sent_at());
  const Instant train = meter_ && !meter_->has_probe(now) ? meter_->deadline() : kNever;
  return std::min({confirmed_at(), train, reverse_test_ ? reverse_test_->doubt_at : kNever,
                   oldest == kNever ? kNever : oldest + overdue_after()});
}

bool CableMonitor::is_over(Instant now) const {
  // On a link that delays packets, each probation would otherwise fail before it had learnt to
  // wait.
  const int remembered =
      is_in(LinkPhase::kSuspect) || lateness_ > 0s ? kMemory : kBetweenMeasurements;
  return now > active_at_ + round_trips(remembered) && rate(now) == ProbeRate::kNone &&
         deadline(now) == kNever;
}

bool CableMonitor::has_cleared(Link link, Instant time) const {
  return detectors_[kFull].crossed_at(direction_of(link)) >= time && !is_control_troubled();
}

bool CableMonitor::is_control_troubled() const {
  return std::ranges::any_of(detectors_, [](const LossDetector& detector) {
    return detector.evidence(Loops::kControl).is_troubled();
  });
}

void CableMonitor::count_probes(Instant now) {
  const bool had_lost_full = detectors_[kFull].lost() > 0;
  for (LossDetector& detector : detectors_) {
    detector.count(now - overdue_after(), now);
    for (const Direction direction : Loops::kDirections) {
      if (links_[direction].phase != LinkPhase::kProbation &&
          detector.evidence(telling_loop(direction)).lost_at() == now) {
        apply(direction, LinkEvent::kLoss, now);
      }
      // Where detours alone can tell, a rare loss on one must not complete what a past fault began.
      if (telling_loop(direction) == direction && !detector.evidence(direction).has_lost_lately()) {
        detector.outdate_losses(direction);
      }
    }
  }
  // What the prober's own outage lost says nothing of this cable, and is no cause to watch it.
  if (std::ranges::any_of(detectors_, &LossDetector::has_outlived_outage)) {
    for (OneWay& link : links_) link.reported = {};
    small_owed_ = full_owed_ = 0;
    return restart(now);
  }
  // Whether small ones are lost too decides which size is worth hurrying.
  if (!had_lost_full && detectors_[kFull].lost() > 0 && is_whole()) small_owed_ = kSmallForLoss;
}

std::vector<LinkState> CableMonitor::judge_losses(Instant now) {
  std::vector<LinkState> findings;
  for (const Direction direction : Loops::kDirections) {
    const std::optional<LinkState> found = find_loss(direction, now);
    if (found) findings.push_back(*found);
    // These show whether it was only a burst, or the prober's own cable.
    if (found && links_[direction].phase != LinkPhase::kConfirming) {
      small_owed_ = kSmallForBlackhole;
    }
    if (!found && links_[direction].phase == LinkPhase::kConfirming) {
      links_[direction].retracted_at = now;
    }
    apply(direction, found ? LinkEvent::kEvidence : LinkEvent::kRetracted, now);
    links_[direction].awaits_loss = found && found->failed() && may_be_own_loss(direction);
  }
  if (now < confirmed_at()) findings.clear();
  return findings;
}

// A recovery ends the monitor, so a link that has passed its probation waits for the other.
std::vector<LinkState> CableMonitor::judge_probation(Instant now) {
  std::vector<LinkState> recovered;
  for (const Direction direction : Loops::kDirections) {
    OneWay& link = links_[direction];
    if (link.phase != LinkPhase::kProbation) continue;
    if (has_relapsed(direction)) {
      if (link.state.failed() && !link.state.is_slow()) link.ended_probation_since = link.since;
      if (detectors_[link.state.spares_small_packets ? kFull : kSmall].is_in_burst()) {
        lull_ = {link.state.link, now - link.since};
      }
      apply(direction, link.state.failed() ? LinkEvent::kFailure : LinkEvent::kLoss, now);
    } else if (has_recovered(direction, now)) {
      // A link that has stopped losing probes may still be too slow to use.
      if (link.state.failed() && !has_measured_in_probation(direction)) measure_rate(now);
      if (!meter_ || meter_->is_over()) recovered.push_back({.link = link.state.link});
    }
  }
  if (std::ssize(recovered) < std::ranges::count(links_, LinkPhase::kProbation, &OneWay::phase)) {
    return {};
  }
  for (const LinkState& state : recovered) apply(direction_of(state.link), LinkEvent::kPassed, now);
  return recovered;
}

std::vector<LinkState> CableMonitor::advance(Instant now) {
  count_probes(now);
  if (meter_) meter_->expire(now);
  if (timing_.is_overloaded()) {
    full_owed_ = std::min(full_owed_, kFullWhenOverloaded);
    small_owed_ = std::min(small_owed_, kFullWhenOverloaded * kSmallPerFull);
  }
  if (lost_at_ < now - round_trips(kLongestWatch)) full_owed_ = std::min(full_owed_, 1);
  // What an old fault lost must not count against the link for ever.
  if (lost_at_ < now - round_trips(kMemory) && is_in(LinkPhase::kSuspect) &&
      !is_in(LinkPhase::kProbation)) {
    for (const Direction direction : Loops::kDirections) {
      apply(direction, LinkEvent::kQuiet, now);
      links_[direction].reported = {};
    }
    restart(now);
  }

  std::vector<LinkState> findings = judge_losses(now);
  if (is_in(LinkPhase::kConfirming)) return findings;
  for (const Direction direction : Loops::kDirections) {
    if (const auto found = find_rate(direction)) findings.push_back(*found);
  }
  for (const LinkState& recovered : judge_probation(now)) {
    if (std::ranges::count(findings, recovered.link, &LinkState::link) == 0) {
      findings.push_back(recovered);
    }
  }
  return findings;
}

}  // namespace weft
