#include "core/health/loss_detector.h"

#include <algorithm>
#include <numeric>

#include "core/wire/health_messages.h"

namespace weft {
namespace {

// Of the probes that were given up, it remembers the first few, which a paused switch may still
// hold, and the latest, which may only be late.
constexpr size_t kMostGivenUp = 1024;
constexpr int kFirstGivenUp = 16;

// If the prober's own cable is at fault, the control loses as often as the rest. So a cable must
// lose this many more than a multiple of the control's losses. Small probes can afford more proof.
constexpr int kMarginWhenFull = 10;
constexpr int kMarginWhenSmall = 20;
constexpr int kMarginForNaming = 12;  // Rare losses come singly, so each counts in full.
constexpr int kLossesPerControlLoss = 4;

// A direction is spared once its detours have gone without loss for as long as the cable takes to
// lose this many.
constexpr double kLossesToSpare = 6;

// Where data is being lost too, these are enough to say that it is lost here.
constexpr int kLossesToLocate = 4;
constexpr int kLossesToOrient = 2;
constexpr size_t kWidely = 3;  // Detours.

// In this many probes a link that loses 1% all but surely loses some.
constexpr int kLongRun = 700;

constexpr size_t kMostDetoursWhenFull = 8;
constexpr int kLossesInABurst = 3;
constexpr int kLossesInABlackhole = 8;
constexpr int kReturnsAfterOutage = 8;

// Losses older than this many round trips convict nothing: the fault may have ended.
constexpr int kFreshness = 100;

}  // namespace

LossDetector::LossDetector(const Loops& loops, const Timing& timing, int length, bool is_thrifty,
                           uint64_t id, Instant now)
    : loops_(loops), timing_(timing), length_(length), is_thrifty_(is_thrifty), id_(id) {
  evidence_.fill(LossEvidence(break_even(), now));
  returned_sent_at_.fill(Instant::min());
  for (const Direction direction : Loops::kDirections) restore_detours(direction);
}

size_t LossDetector::detours_in_use(Direction direction) const {
  const size_t routes = loops_.routes[direction].size();
  return length_ > 0 ? std::min(routes, kMostDetoursWhenFull) : routes;
}

void LossDetector::restore_detours(Direction direction) {
  std::vector<uint8_t>& unspoilt = detours_[direction].unspoilt;
  unspoilt.resize(detours_in_use(direction));
  std::iota(unspoilt.begin(), unspoilt.end(), 0);
}

bool LossDetector::is_in_use(Loops::Kind loop) const {
  if (loops_.routes[loop].empty()) return false;
  if (loop == Loops::kCable || !is_thrifty_) return true;
  return lost_in_all_ > 0 &&
         (loop == Loops::kControl || evidence_[Loops::kCable].has_lost_lately());
}

Packet LossDetector::next_probe(NodeId self, Instant now) {
  Probe probe{.sent_at = now, .has_control = !is_thrifty_ || lost_in_all_ > 0};
  do {
    probe.loop = static_cast<Loops::Kind>(turn_ = (turn_ + 1) % Loops::kKinds);
  } while (!is_in_use(probe.loop));
  if (probe.loop < Loops::kCable) {
    Detours& detours = detours_[probe.loop];
    probe.route = detours.unspoilt[detours.turn++ % detours.unspoilt.size()];
  }
  probes_.push(probe);
  ++in_flight_;
  return make_probe(self, loops_.routes[probe.loop][probe.route], id_,
                    counted_ + probes_.size() - 1, length_);
}

bool LossDetector::probe_returned(uint64_t number, Instant now) {
  if (number - counted_ >= probes_.size()) return !given_up_.contains(number);
  Probe& probe = probes_[number - counted_];
  if (std::exchange(probe.has_returned, true)) return true;
  --in_flight_;
  if (probe.loop == Loops::kCable) {
    quickest_ = std::min(quickest_, now - probe.sent_at);
    slowest_ = std::max(slowest_, now - probe.sent_at);
    // A queue keeps order, so a probe that others have overtaken was held up by something else.
    furthest_return_ = std::max(furthest_return_, number);
    if (number == furthest_return_ && now - probe.sent_at > timing_.probe_overflow) {
      overflowed_at_ = now;
    }
  }
  count(Instant::min(), now);
  return true;
}

void LossDetector::count(Instant overdue, Instant now) {
  for (; !probes_.empty() && (probes_.front().has_returned || probes_.front().sent_at <= overdue);
       ++counted_) {
    const Probe probe = probes_.pop();
    count(probe, now);
    if (probe.has_returned) continue;
    --in_flight_;
    given_up_.insert(counted_);
    if (given_up_.size() > kMostGivenUp) {
      given_up_.erase(std::next(given_up_.begin(), kFirstGivenUp));
    }
  }
}

void LossDetector::count(const Probe& probe, Instant now) {
  const bool is_lost = !probe.has_returned;
  // The control packets of many hosts can fill even the priority queue of an uplink that they
  // share.
  if (is_lost && probe.sent_at < overflowed_at_) return;
  // Without a control, one loss is reason to start one, and more prove no more.
  if (is_lost && !probe.has_control && lost_in_all_ > 0) {
    has_met_burst_ = true;
    return;
  }
  evidence_[probe.loop].count(is_lost, now);
  if (!is_lost) returned_sent_at_[probe.loop] = probe.sent_at;
  if (probe.loop < Loops::kCable) return count_detour(probe, now);
  has_met_burst_ |= evidence_[Loops::kCable].lost_in_a_row() >= kLossesInABurst;
  has_met_outage_ |= evidence_[Loops::kControl].lost_in_a_row() >= kLossesInABurst;
  has_outlived_burst_ |= has_met_burst_ && probe.loop == Loops::kCable && !is_lost;
  sent_in_all_ += probe.loop == Loops::kCable;
  (probe.loop == Loops::kCable ? lost_in_all_ : lost_by_control_) += is_lost;
}

void LossDetector::count_detour(const Probe& probe, Instant now) {
  Detours& detours = detours_[probe.loop];
  if (probe.has_returned) return;
  std::erase(detours.unspoilt, probe.route);
  if (!detours.unspoilt.empty()) return;
  detours.all_lost_at = now;
  restore_detours(probe.loop);
}

bool LossDetector::beats_control(int lost, int lost_by_control) const {
  return lost >= (length_ > 0 ? kMarginWhenFull : kMarginWhenSmall) +
                     kLossesPerControlLoss * lost_by_control;
}

// A cable whose other direction has failed always loses, so then only the detours can raise alarm.
bool LossDetector::is_alarming(Direction direction, bool reverse_is_sound) const {
  const LossEvidence& detours = evidence_[direction];
  return evidence_[Loops::kCable].is_alarming() && !evidence_[Loops::kControl].has_failed() &&
         (!has_detours() || detours.is_alarming() || (reverse_is_sound && detours.is_in_doubt()));
}

// Whether several detours that share no other switch have each lost a probe, so that a fault or two
// elsewhere cannot explain them.
bool LossDetector::has_lost_widely(Direction direction) const {
  std::set<NodeId> crossed;
  for (size_t route = 0; route < detours_in_use(direction); ++route) {
    const auto& nodes = loops_.routes[direction][route].nodes;
    const NodeId leaf = nodes[2];
    const NodeId spine = nodes[direction == Loops::kUp ? 3 : 1];
    if (std::ranges::count(detours_[direction].unspoilt, route) == 0 && !crossed.contains(leaf) &&
        !crossed.contains(spine)) {
      crossed.insert({leaf, spine});
    }
  }
  return crossed.size() >= 2 * kWidely;
}

bool LossDetector::is_located(Direction direction, bool reverse_is_sound, Instant fresh) const {
  const LossEvidence& cable = evidence_[Loops::kCable];
  const int proof = length_ > 0 ? 1 : 2;  // Small probes can afford more.
  if (!has_detours() || lost_by_control_ > 0 || cable.lost() < proof * kLossesToLocate ||
      cable.lost_at() <= fresh) {
    return false;
  }
  const int lost = evidence_[direction].lost();
  if (reverse_is_sound && evidence_[Loops::reverse_of(direction)].lost_at() == Instant::min()) {
    return lost >= proof * kLossesToOrient;
  }
  // The other direction explains the cable's losses, so no other link must explain the detours'.
  const Detours& detours = detours_[direction];
  return lost >= proof * kLossesToLocate &&
         (detours.all_lost_at > fresh || (length_ > 0 && has_lost_widely(direction)));
}

bool LossDetector::has_failed(Direction direction, bool reverse_is_sound, bool loses_data,
                              Instant now) const {
  const Instant fresh = now - kFreshness * timing_.round_trip;
  const auto convicts = [&](const LossEvidence& evidence) {
    return evidence.has_failed() && evidence.lost_at() > fresh;
  };
  const LossEvidence& cable = evidence_[Loops::kCable];
  const LossEvidence& reverse = evidence_[Loops::reverse_of(direction)];
  if (loses_data && is_located(direction, reverse_is_sound, fresh)) return true;
  if (!convicts(cable) || !beats_control(cable.lost(), evidence_[Loops::kControl].lost())) {
    return false;
  }
  if (!has_detours()) return true;
  // A flapping link has long clean runs too, so the reverse must have a clean record.
  const bool is_reverse_spared = reverse_is_sound && !reverse.is_troubled() &&
                                 reverse.returned_in_a_row() * cable.loss() >= kLossesToSpare;
  return convicts(evidence_[direction]) &&
         (is_reverse_spared || detours_[direction].all_lost_at > fresh);
}

bool LossDetector::may_fail(Loops::Kind loop, double data_loss, bool is_known_gray) const {
  const LossEvidence& evidence = evidence_[loops_.routes[loop].empty() ? Loops::kCable : loop];
  // If the prober's own cable loses, every loop does.
  if (lost_by_control_ > 0 && kLossesPerControlLoss * lost_by_control_ >= lost_in_all_) {
    return false;
  }
  if (data_loss > 0 && evidence.returned_in_a_row() * data_loss < kLossesToSpare) return true;
  return evidence.has_lost_lately() &&
         (is_known_gray ? evidence.is_troubled() : evidence.lost() > 0);
}

bool LossDetector::has_outlived_outage() const {
  return has_met_outage_ && evidence_[Loops::kControl].returned_in_a_row() >= kReturnsAfterOutage;
}

bool LossDetector::is_mild() const {
  return sent_in_all_ >= kLongRun && lost_in_all_ <= break_even() * sent_in_all_ &&
         !evidence_[Loops::kCable].is_troubled();
}

bool LossDetector::accounts_for(const LossDetector& other) const {
  // What the control loses too is lost by the prober's own cable, and says nothing of this one.
  return lost_in_all_ > 2 * lost_by_control_ && loss_in_all() > break_even() / 4 &&
         other.lost_in_all_ < kLossesToLocate + 2 * loss_in_all() * other.sent_in_all_;
}

bool LossDetector::is_gray(bool has_witnesses) const {
  // A flood of control packets can fill even the priority queue, and so explain a few losses.
  const bool has_met_full_queue = slowest_ - quickest_ > timing_.full_queue * 3 / 4;
  return lost_in_all_ >= kMarginForNaming + kLossesPerControlLoss * lost_by_control_ ||
         (has_witnesses && !has_met_full_queue && lost_in_all_ > 0 && lost_by_control_ == 0);
}

bool LossDetector::is_troubled(Direction direction, bool reverse_is_sound) const {
  return (evidence_[Loops::kCable].is_troubled() || has_met_burst_) &&
         (reverse_is_sound || !has_detours() || detours_[direction].all_lost_at != Instant::min());
}

bool LossDetector::is_sound_since(Direction direction, Instant time) const {
  return evidence_[Loops::kCable].is_sound_since(time) || evidence_[direction].is_sound_since(time);
}

double LossDetector::loss(Direction direction) const {
  const LossEvidence& cable = evidence_[Loops::kCable];
  const LossEvidence& own = has_detours() ? evidence_[direction] : cable;
  if (std::min(cable.lost_in_a_row(), own.lost_in_a_row()) >= kLossesInABlackhole) return 1;
  return std::min(cable.loss(), own.loss());
}

}  // namespace weft
