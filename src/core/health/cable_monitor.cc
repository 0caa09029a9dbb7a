#include "core/health/cable_monitor.h"

#include <algorithm>
#include <cmath>

namespace weft {
namespace {

// The least that a loss report buys: enough small probes to convict a blackhole, and enough full
// ones to meet a wrong MTU.
constexpr int kScreeningProbes = 160;
constexpr int kLeastFullProbes = 8;
constexpr int kPatrolProbes = 8;  // Small ones: two round each kind of loop.

// The first few reports of loss each buy enough small ones, in haste, to meet a loss of 2%.
constexpr int kReportsScreened = 3;
constexpr int kScreeningProbesAfterLoss = 1024;

// The first full-size probe that is lost buys these, to see whether small ones are lost too.
constexpr int kScreeningProbesForSize = 2048;

// Each reported loss buys more than the last, so a link that keeps losing data is soon watched
// without a break, which is what it takes to meet a burst or a rare loss.
constexpr int kFullProbesPerReport = 64;
constexpr int kFullProbesWhenGray = 16;
constexpr int kMostReportsPaid = 32;
constexpr int kSmallPerFull = 8;
constexpr int kSmallPerFullForBursts = 128;  // Dense enough for one burst to convict.

// Data lost to or from this many other leaves points to this link and not to theirs.
constexpr size_t kWitnessesOfGray = 4;
constexpr size_t kFewestWitnesses = 3;  // In a fabric that has no more.

// Heavy bit errors take some small probes too, and must not pass for a slight loss of all sizes.
constexpr int kFullProbesBeforeNaming = 128;

// A probation lasts long enough to meet a cable's next flap. This many cables do not flap together,
// so a spine that has been out for the first time need wait only for the probes.
constexpr int kCablesOfADeadSpine = 8;
constexpr int kShorteningForASpine = 16;

constexpr double kMostLossInBursts = 0.99;

// A tenth, with room for the error of measuring.
constexpr double kTooSlowBelow = 0.108;

constexpr int kRoundTripsOfCredit = 400;
constexpr int kRoundTripsBetweenRateTests = 50;
constexpr int kRoundTripsRemembered = 4000;

bool was_slow(const LinkState& state) {
  return state.condition == Condition::kSlow || state.condition == Condition::kTooSlow;
}

}  // namespace

CableMonitor::CableMonitor(const Settings& settings, const Timing& timing, const FabricMap& map,
                           const LinkTable& links, Random& random, Link up, Instant now)
    : settings_(settings),
      timing_(timing),
      self_(map.self()),
      random_(random),
      up_(up),
      witnesses_of_gray_(std::clamp(map.leaves() - 1, kFewestWitnesses, kWitnessesOfGray)),
      was_spine_out_(map.leaves_cut_from(up.to) >= kCablesOfADeadSpine),
      loops_(map.loops_through(up)),
      states_{links.state_of(up), links.state_of(up.reversed())} {
  restart(now);
}

void CableMonitor::restart(Instant now) {
  losses_.clear();
  for (const int length : {0, settings_.slot_bytes()}) {
    const bool is_thrifty = length > 0 || probation_since_ != kNever;
    losses_.emplace_back(loops_, timing_, length, is_thrifty, random_.next(), now);
  }
  losses_stand_at_ = kNever;
  screening_ = probation_since_ == kNever ? kScreeningProbes : 0;
  credit_ = std::max(credit_, kLeastFullProbes);
  active_at_ = now;
}

void CableMonitor::start_rate_test(Instant now) {
  // A host's own cable has no control to tell its rate from the host's jitter.
  if (up_.touches_host() || settings_.rate_is_nominal || (rate_ && !rate_->is_over())) return;
  const int known = std::min(states_[0].rate_in_percent, states_[1].rate_in_percent);
  rate_.emplace(loops_, timing_, settings_.slot_bytes(), known / 100.0, random_.next(), now);
  rate_tested_at_ = now;
}

void CableMonitor::suspect(const LossReport& report, Instant now) {
  active_at_ = suspected_at_ = now;
  if (rate_tested_at_ < now - kRoundTripsBetweenRateTests * timing_.round_trip) {
    start_rate_test(now);
  }
  if (report.losses == 0) {
    if (report.age > timing_.probe_return) pursued_at_ = now;
    credit_ = std::max(credit_, is_only_patrol_ ? 1 : kLeastFullProbes);
    return;
  }
  if (std::exchange(is_only_patrol_, false)) screening_ = kScreeningProbes;
  const Direction direction = report.link == up_ ? Loops::kUp : Loops::kDown;
  weigh_data(direction, report.losses, now);
  Reports& reports = reports_[direction];
  reports.count = std::min(reports.count + 1, kMostReportsPaid);
  if (report.far_leaf.is_leaf()) reports.far_leaves.insert(report.far_leaf);
  // A link that is known to lose a little is watched only for getting worse.
  const bool is_gray = states_[direction].condition == Condition::kGray;
  if (reports.count <= kReportsScreened && !is_gray) screening_ = kScreeningProbesAfterLoss;
  credit_ = std::max(credit_, is_gray ? kFullProbesWhenGray : kFullProbesPerReport * reports.count);
}

// Nobody counts the packets that cross a link, but they cannot outnumber what it could have
// carried. So this is the least that the loss can be, and close to the truth when it matters most.
void CableMonitor::weigh_data(Direction direction, int losses, Instant now) {
  Reports& reports = reports_[direction];
  reports.evidence.count_batch(losses,
                               ratio(now - std::exchange(reports.weighed_at, now), timing_.packet));
  if (reports.evidence.has_failed()) {
    reports.heavy_since = std::min(reports.heavy_since, now);
    pursued_at_ = now;
  }
  if (!reports.evidence.is_in_doubt()) reports.heavy_since = kNever;
}

// A blackhole anywhere on a spine takes much of the data of all its links. So full-size probes wait
// until small ones have had time to find it.
bool CableMonitor::loses_data(Direction direction, Size size, Instant now) const {
  const Instant since = reports_[direction].heavy_since;
  if (size == kSmall) return since != kNever;
  return since < now - timing_.probe_patience && !is_loss_of_any_size();
}

// Hosts patrol without cause, and a slow or busy peer raises doubts without end. So these must cost
// next to nothing, even on a slow cable. One lost probe raises the alarm, and buys the rest.
void CableMonitor::limit_to_patrol() {
  is_only_patrol_ = true;
  screening_ = kPatrolProbes;
  credit_ = 1;
}

bool CableMonitor::outlive(const LinkState& state) {
  if (!is_whole() || !state.failed() || probation_since_ != kNever) return false;
  const Direction direction = state.link == up_ ? Loops::kUp : Loops::kDown;
  states_[direction] = state;
  reports_[direction] = {};
  losses_stand_at_ = kNever;
  credit_ = std::min(credit_, kLeastFullProbes);
  return true;
}

void CableMonitor::drop_credit() {
  credit_ = std::min(credit_, kLeastFullProbes);
  screening_ = std::min(screening_, kScreeningProbes);
  reports_ = {};
}

void CableMonitor::start_probation(Instant now) {
  // It would wipe out the evidence against the other direction, which a host is still asking about.
  const bool is_pursued = pursued_at_ > now - 2 * timing_.probe_patience;
  if (probation_since_ != kNever || losses_stand_at_ != kNever || is_pursued) return;
  probation_since_ = now;
  restart(now);
  if (was_slow(states_[0]) || was_slow(states_[1])) start_rate_test(now);
}

bool CableMonitor::has_cleared(Link link, Instant time) const {
  return !is_alarming(kSmall) && !is_alarming(kFull) &&
         losses_[kFull].crossed_at(link == up_ ? Loops::kUp : Loops::kDown) >= time;
}

bool CableMonitor::is_passing_probation() const {
  return probation_since_ != kNever && losses_[kSmall].lost_in_all() == 0;
}

bool CableMonitor::is_control_alarming() const {
  return std::ranges::any_of(losses_, &LossDetector::is_control_alarming);
}

bool CableMonitor::is_alarming(Size size) const {
  return std::ranges::any_of(Loops::kDirections, [&](Direction direction) {
    return !states_[direction].failed() &&
           losses_[size].is_alarming(direction, is_reverse_sound(direction));
  });
}

CableMonitor::Haste CableMonitor::haste_of(Size size, Instant now) const {
  if (rate_ && rate_->may_be_crawling()) return Haste::kNone;
  if (size == kSmall && screening_ > 0) return Haste::kUrgent;
  // While a verdict waits, the control has more chances to show that the fault is this host's.
  if (losses_stand_at_ != kNever) return size == kSmall ? Haste::kRoutine : Haste::kNone;
  if (size == kSmall && wants_small_probes()) return Haste::kSoon;
  if (size == kFull && wants_full_probes(now)) return Haste::kUrgent;
  return credit_ > 0 || probation_since_ != kNever ? Haste::kRoutine : Haste::kNone;
}

bool CableMonitor::wants_small_probes() const {
  if (!is_whole()) return is_alarming(kSmall);
  // They stand in for full-size ones, so a chance loss among them must soon be shown up as that.
  // They spend no credit, so only the part of it that expires may keep them going.
  const bool stands_in = credit_ > kLeastFullProbes && !is_gray() && is_loss_of_any_size();
  return stands_in || losses_[kSmall].may_fail(Loops::kCable, 0, is_gray());
}

bool CableMonitor::wants_full_probes(Instant now) const {
  return !is_loss_of_any_size() &&
         std::ranges::any_of(Loops::kDirections, [&](Direction direction) {
           const double data_loss =
               loses_data(direction, kFull, now) ? reports_[direction].evidence.loss() : 0;
           // A cable whose other direction has failed always loses, so then only the detours tell.
           const Loops::Kind loop = is_reverse_sound(direction) ? Loops::kCable : direction;
           return !states_[direction].failed() &&
                  (is_whole() || losses_[kFull].has_lost_lately()) &&
                  losses_[kFull].may_fail(loop, data_loss, is_gray());
         });
}

CableMonitor::Haste CableMonitor::haste(Instant now) const {
  const Haste loss = std::max(haste_of(kSmall, now), haste_of(kFull, now));
  if (!rate_ || !rate_->has_probe(now)) return loss;
  // A link that is merely slow stays in use, so there is no hurry to name it.
  return rate_->may_be_crawling() ? Haste::kUrgent : std::max(loss, Haste::kRoutine);
}

int CableMonitor::small_per_full() const {
  const bool is_on_probation = probation_since_ != kNever;
  if (is_on_probation && (states_[0].spares_small_packets || states_[1].spares_small_packets)) {
    return 1;
  }
  return is_on_probation || losses_[kSmall].has_met_burst() ? kSmallPerFullForBursts
                                                            : kSmallPerFull;
}

Packet CableMonitor::next_probe(Instant now) {
  active_at_ = now;
  const Haste small = haste_of(kSmall, now);
  const Haste full = haste_of(kFull, now);
  if (is_mid_train() || (rate_ && rate_->has_probe(now) && small < Haste::kUrgent)) {
    return rate_->next_probe(self_, now);
  }
  // Where small probes can settle it, they do so at a fraction of the cost.
  // Only a full-size one can clear the link, though, so those are never left out for long.
  const int along = full == Haste::kUrgent  ? 1
                    : small == Haste::kSoon ? kSmallPerFullForBursts
                                            : small_per_full();
  const bool is_small = small == Haste::kUrgent || full == Haste::kNone ||
                        (small != Haste::kNone && small_in_a_row_ < along);
  small_in_a_row_ = is_small ? small_in_a_row_ + 1 : 0;
  const Size size = is_small ? kSmall : kFull;
  if (!is_small && full == Haste::kRoutine) credit_ = std::max(credit_ - 1, 0);
  screening_ = std::max(screening_ - is_small, 0);
  Packet probe = losses_[size].next_probe(self_, now);
  probe.sent_at = Timestamp::of(now);
  return probe;
}

void CableMonitor::probe_returned(const Packet& probe, Instant arrived_at, Instant now) {
  if (rate_ && rate_->id() == probe.stream_id) {
    return rate_->probe_returned(probe.offset, arrived_at, now);
  }
  const auto test = std::ranges::find(losses_, probe.stream_id, &LossDetector::id);
  if (test == losses_.end() || test->probe_returned(probe.offset, now)) return;
  // Slowness is not loss. The test starts again, and waits longer.
  lateness_ = std::clamp(Timestamp::of(now).since(probe.sent_at), lateness_,
                         std::max(lateness_, 2 * timing_.probe_patience));
  if (probation_failed_at_ > now - timing_.probe_patience) probation_since_ = now;
  restart(now);
}

double CableMonitor::in_flight() const {
  const double small =
      std::max(0.125, static_cast<double>(kHeaderBytes) / (kHeaderBytes + settings_.slot_bytes()));
  return static_cast<double>(losses_[kSmall].in_flight()) * small +
         static_cast<double>(losses_[kFull].in_flight());
}

Instant CableMonitor::deadline(Instant now) const {
  const Instant oldest =
      std::min(losses_[kSmall].oldest_sent_at(), losses_[kFull].oldest_sent_at());
  const Instant train = rate_ && !rate_->has_probe(now) ? rate_->deadline() : kNever;
  return std::min({losses_stand_at_, train, oldest == kNever ? kNever : oldest + overdue_after()});
}

void CableMonitor::expire(Instant now) {
  const bool had_lost = losses_[kFull].lost_in_all() > 0;
  for (LossDetector& test : losses_) test.count(now - overdue_after(), now);
  if (!had_lost && losses_[kFull].lost_in_all() > 0 && is_whole()) {
    screening_ = kScreeningProbesForSize;
  }
  // Several in a row, with no small one among them, leave no doubt that size matters.
  if (losses_[kFull].has_met_burst() && losses_[kSmall].lost_in_all() == 0 &&
      losses_stand_at_ == kNever) {
    screening_ = 0;
  }
  // What was lost while this host was itself cut off would outweigh all later evidence.
  if (std::ranges::any_of(losses_, &LossDetector::has_outlived_outage)) restart(now);
  if (rate_) rate_->expire(now);
  for (const Direction direction : Loops::kDirections) weigh_data(direction, 0, now);
  if (suspected_at_ < now - kRoundTripsOfCredit * timing_.round_trip) {
    credit_ = std::min(credit_, kLeastFullProbes);
  }
}

bool CableMonitor::is_over(Instant now) const {
  const int remembered = reports_[0].count + reports_[1].count > 0 ? kRoundTripsRemembered
                                                                   : kRoundTripsBetweenRateTests;
  return now > active_at_ + remembered * timing_.round_trip && haste(now) == Haste::kNone &&
         deadline(now) == kNever;
}

std::optional<LinkState> CableMonitor::find_loss(Direction direction, Instant now) const {
  if (states_[direction].failed()) return std::nullopt;
  LinkState state{.link = link_of(direction)};
  const bool is_most_reported =
      2 * reports_[direction].count >= reports_[Loops::reverse_of(direction)].count;
  // A name ends the close watch, which a link that loses in bursts must have until it fails.
  const bool may_name =
      is_most_reported && !losses_[kSmall].has_met_burst() &&
      states_[direction].condition == Condition::kHealthy && is_whole() &&
      losses_[kSmall].is_mild() &&
      (losses_[kFull].is_mild() ||
       (is_loss_of_any_size() && losses_[kFull].sent_in_all() >= kFullProbesBeforeNaming));
  // In the midst of a burst a link looks dead, and would get too short a probation.
  const bool is_bursty = losses_[kSmall].has_outlived_burst();
  for (const LossDetector& test : losses_) {
    double loss = 0;
    const bool needs_only_locating = loses_data(direction, test.length() > 0 ? kFull : kSmall, now);
    if (test.has_failed(direction, is_reverse_sound(direction), needs_only_locating, now)) {
      loss = is_bursty ? std::min(test.loss_in_all(), kMostLossInBursts) : test.loss(direction);
      state.condition = loss == 1 ? Condition::kBlackholed : Condition::kLossy;
    } else if (may_name &&
               test.is_gray(reports_[direction].far_leaves.size() >= witnesses_of_gray_)) {
      loss = test.loss_in_all();
      state.condition = Condition::kGray;
    } else {
      continue;
    }
    state.loss_in_ten_thousand = static_cast<uint16_t>(std::ceil(loss * 10'000));
    state.spares_small_packets = test.length() > 0 && !is_bursty;
    return state;
  }
  return std::nullopt;
}

std::optional<LinkState> CableMonitor::find_rate(Direction direction) const {
  const double share = rate_ ? rate_->share(direction).value_or(1) : 1;
  const Condition condition = share < kTooSlowBelow ? Condition::kTooSlow : Condition::kSlow;
  if (share == 1 || condition <= states_[direction].condition) return std::nullopt;
  return LinkState{.link = link_of(direction),
                   .condition = condition,
                   .rate_in_percent = static_cast<uint8_t>(std::lround(100 * share))};
}

bool CableMonitor::may_recover(Direction direction) const {
  const Condition condition = states_[direction].condition;
  if (condition == Condition::kHealthy || states_[direction].is_slow_host_cable()) return false;
  if (was_slow(states_[direction]) && rate_ && rate_->is_over() &&
      rate_->share(direction).value_or(0) < (is_failure(condition) ? kTooSlowBelow : 1)) {
    return false;
  }
  return std::ranges::none_of(losses_, [&](const LossDetector& test) {
    return condition == Condition::kGray ? test.lost_in_all() > 0
                                         : test.is_troubled(direction, is_reverse_sound(direction));
  });
}

bool CableMonitor::has_recovered(Direction direction, Instant now) const {
  const LinkState& state = states_[direction];
  const LossDetector& decisive = losses_[state.spares_small_packets ? kFull : kSmall];
  const bool is_short = was_spine_out_ && state.relapses == 0 &&
                        state.condition == Condition::kBlackholed && !state.spares_small_packets;
  const Duration probation = timing_.probation(state) / (is_short ? kShorteningForASpine : 1);
  return decisive.is_sound_since(direction, now - probation) &&
         losses_[kFull].crossed_at(direction) >= probation_since_ && (!rate_ || rate_->is_over());
}

// Probes are given up early, to keep the test moving. So a verdict waits for any that were only
// late, and waits anew if the second direction joins the first.
bool CableMonitor::have_losses_stood(size_t directions, Instant now) {
  if (losses_stand_at_ == kNever || directions > directions_waiting_) {
    directions_waiting_ = directions;
    screening_ = kScreeningProbes;  // They show whether it was only a burst.
    const bool is_flowing = std::ranges::all_of(losses_, &LossDetector::is_flowing);
    losses_stand_at_ = now + timing_.probe_patience - timing_.probe_return + lateness_ -
                       (is_flowing ? settings_.stall_allowance : 0s);
  }
  if (now < losses_stand_at_) return false;
  // With no control, one moment's overflow of a queue or a socket could convict a host's cable.
  if (!up_.touches_host() || std::exchange(is_second_opinion_, true)) return true;
  restart(now);
  return false;
}

std::vector<LinkState> CableMonitor::take_findings(Instant now) {
  std::vector<LinkState> findings;
  for (const Direction direction : Loops::kDirections) {
    if (const auto found = find_loss(direction, now)) findings.push_back(*found);
  }
  if (!findings.empty()) {
    return have_losses_stood(findings.size(), now) ? findings : std::vector<LinkState>();
  }
  losses_stand_at_ = kNever;

  // Any finding ends the test, so a link that has passed its probation waits for the other.
  std::vector<LinkState> recovered;
  size_t on_probation = 0;
  for (const Direction direction : Loops::kDirections) {
    if (const auto found = find_rate(direction)) findings.push_back(*found);
    if (probation_since_ == kNever || !may_recover(direction)) continue;
    ++on_probation;
    if (has_recovered(direction, now)) recovered.push_back({.link = link_of(direction)});
  }
  if (on_probation == 0 && std::exchange(probation_since_, kNever) != kNever) {
    probation_failed_at_ = now;
  }
  return findings.empty() && recovered.size() == on_probation ? recovered : findings;
}

}  // namespace weft
