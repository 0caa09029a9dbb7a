#include "core/health/rate_meter.h"

#include <algorithm>
#include <bit>

#include "core/wire/health_messages.h"

namespace weft {
namespace {

// A slow train is spread this many times as far as the control, and by some packets more: at each
// hop a data packet may slip into it.
constexpr double kSlowAbove = 1.25;
constexpr int kPacketsOfSlack = 6;
constexpr int kRounds = 12;

// The slower a link is, the less likely it is that jitter explains it, and the longer a round
// takes. So the rounds are this many divided by its slowdown, within the two bounds.
constexpr double kRoundsBySlowdown = 18;
constexpr int kFewestRounds = 3;

// One detour that is slow may owe that to another of its links.
constexpr int kEnoughDetours = 2;

// If both directions seem too slow, one alone would explain the cable's rate, so each needs more
// proof.
constexpr int kDetoursForBoth = 8;

// A queue further along a detour bunches a train up again, so a detour can show as little as one
// part in this many of the spread that its slow link has caused.
constexpr double kMostBunching = 2;

constexpr double kMayBeTooSlowAbove = 6;

// Of the cable's trains. A link that loses them is for the loss detectors to judge.
constexpr int kMostSpoiltTrains = 2;

// On each loop. A stall can spoil only one, since the next does not leave until that is back.
constexpr int kTrainsToDoubt = 6;

// Rates are known in whole percent, so a lower one is known as none.
constexpr double kLeastKnownShare = 0.01;

// Two hosts that test one cable in step would each see half its rate. So trains are a random time
// apart: up to this many times their length, which is more than the budget makes them wait.
constexpr int kLongestPause = 16;

}  // namespace

RateMeter::RateMeter(const Loops& loops, const Timing& timing, int length, double known_share,
                     uint64_t seed, Instant now)
    : loops_(loops),
      timing_(timing),
      length_(length),
      known_share_(known_share),
      random_(seed),
      id_(random_.next()),
      deadline_(now) {
  quickest_.fill(Duration::max());
}

Packet RateMeter::next_probe(NodeId self, Instant now) {
  deadline_ = now + timing_.probe_patience;
  if (sent_ == 0) left_at_ = now;
  const std::vector<SegmentList>& routes = loops_.routes[loop_];
  return make_probe(self, routes[rounds_ % routes.size()], id_, number_of(sent_++), length_);
}

// A train that has left far apart arrives so over any link, and the control may have had a quieter
// moment. So its departure counts as a control too.
void RateMeter::allow_for_slow_departure(Instant now) {
  if (sent_ < train_length()) return;
  const Duration leaving = (now - left_at_) * (timing_.probe_train - 1) / (train_length() - 1);
  if (leaving > scaled(nominal(), kMayBeTooSlowAbove)) {
    slowest_control_ = std::max(slowest_control_, leaving);
  }
}

// A train that returns out of order measures nothing, and is left to time out.
void RateMeter::probe_returned(uint64_t number, Instant arrived_at, Instant now) {
  const uint64_t expected = number_of(returned_);
  copies_ += returned_ > 0 && number == expected - 1;
  if (is_over_ || number != expected) return;
  deadline_ = now + timing_.probe_patience;
  if (returned_++ <= lead_in_) first_arrival_ = last_arrival_ = arrived_at;
  last_gap_ = arrived_at - std::exchange(last_arrival_, arrived_at);
  longest_gap_ = std::max(longest_gap_, last_gap_);
  if (returned_ < train_length()) return;
  measure_train();
  end_train(now);
}

void RateMeter::measure_train() {
  // A slow link spreads a train evenly. One long gap is a stall, or a probe that was held back.
  Duration spread = last_arrival_ - first_arrival_;
  if (loop_ != Loops::kControl && 2 * longest_gap_ > spread) {
    // But an idle token bucket lets a few packets through at once, and so may show its rate only at
    // the end of a short train. Later trains get a lead-in that uses those tokens up.
    if (lead_in_ == 0 && 2 * last_gap_ > longest_gap_ && is_slow(spread)) {
      lead_in_ = timing_.probe_train;
      unmeasured_rounds_ = loop_ == Loops::kCable && rounds_ > 0;
      return;
    }
    spread = (spread - longest_gap_) * (timing_.probe_train - 1) / (timing_.probe_train - 2);
  }
  // A link that repeats packets is not slow, but each copy takes its time on the links after it.
  spread = spread * (returned_ - 1) / (returned_ - 1 + copies_);
  if (may_be_bunched(spread) && doubted_trains_[loop_]++ < kTrainsToDoubt) return;
  quickest_[loop_] = std::min(quickest_[loop_], spread);
  routes_measured_[loop_] |= 1U << (rounds_ % loops_.routes[loop_].size());
  if (loop_ == Loops::kControl) slowest_control_ = std::max(slowest_control_, spread);
}

void RateMeter::expire(Instant now) {
  if (is_over_ || sent_ == 0 || now < deadline_) return;
  spoilt_trains_ += loop_ >= Loops::kCable;
  end_train(now);
}

void RateMeter::end_train(Instant now) {
  ++trains_;
  sent_ = returned_ = copies_ = 0;
  longest_gap_ = {};
  deadline_ = now + scaled(kLongestPause * nominal(), random_.unit());
  if (quickest_[Loops::kCable] != Duration::max()) {
    do {
      loop_ = static_cast<Loops::Kind>((loop_ + 1) % Loops::kKinds);
    } while (loops_.routes[loop_].empty());
    rounds_ += loop_ == Loops::kCable;
  }
  const Duration cable = quickest_[Loops::kCable];
  const double needed = kRoundsBySlowdown * ratio(std::max(nominal(), slowest_control_), cable);
  // A direction whose detours have lost their trains would be blamed for the other's rate.
  const int enough =
      may_be_too_slow() && is_slow(std::min(quickest_[Loops::kUp], quickest_[Loops::kDown]))
          ? kDetoursForBoth
          : kEnoughDetours;
  const bool has_both = std::ranges::all_of(Loops::kDirections, [&](Loops::Kind direction) {
    return std::popcount(routes_measured_[direction]) >=
               std::min<int64_t>(enough, std::ssize(loops_.routes[direction])) ||
           (quickest_[direction] != Duration::max() && !is_slow(quickest_[direction]));
  });
  is_over_ = !is_slow(cable) || is_as_known(cable) || spoilt_trains_ == kMostSpoiltTrains ||
             rounds_ - unmeasured_rounds_ >=
                 (has_both ? std::clamp<double>(needed, kFewestRounds, kRounds) : kRounds);
}

int RateMeter::detours_measured(Loops::Kind direction) const {
  return std::min(std::popcount(routes_measured_[direction]), kEnoughDetours);
}

bool RateMeter::may_be_too_slow() const {
  return !is_over_ && quickest_[Loops::kCable] != Duration::max() &&
         quickest_[Loops::kCable] > scaled(nominal(), kMayBeTooSlowAbove);
}

// A stall after a slow link bunches a train up, as if the link had got its rate back. But no stall
// can shorten the train's whole trip, so if that too is quicker than the known rate allows, it has.
bool RateMeter::may_be_bunched(Duration spread) const {
  if (known_share_ >= 1 || loop_ == Loops::kControl) return false;
  const double share = std::max(known_share_, kLeastKnownShare);
  const Duration least = scaled(nominal(), 1 / (share * kSlowAbove));
  return spread < least && last_arrival_ - left_at_ >= least;
}

bool RateMeter::is_as_known(Duration spread) const {
  const double error = ratio(spread, nominal()) * known_share_;
  return known_share_ < 1 && error < kSlowAbove && error > 1 / kSlowAbove;
}

bool RateMeter::is_slow(Duration spread) const {
  return spread > scaled(std::max(nominal(), slowest_control_), kSlowAbove) +
                      kPacketsOfSlack * timing_.packet;
}

std::optional<double> RateMeter::share(Loops::Kind direction) const {
  if (!is_over_ || spoilt_trains_ == kMostSpoiltTrains) return std::nullopt;
  if (is_as_known(quickest_[Loops::kCable])) return std::nullopt;
  // A direction whose detours have lost their trains is not blamed for what the other explains.
  const Duration reverse = quickest_[Loops::reverse_of(direction)];
  const bool is_unmeasured = quickest_[direction] == Duration::max();
  const double margin = is_unmeasured && is_slow(reverse) ? kMostBunching : kSlowAbove;
  if (detours_measured(direction) < detours_measured(Loops::reverse_of(direction)) &&
      (is_unmeasured || is_slow(quickest_[direction])) &&
      reverse > scaled(quickest_[Loops::kCable], 1 / margin)) {
    return std::nullopt;
  }
  const Duration spread = std::min(quickest_[Loops::kCable], quickest_[direction]);
  return is_slow(spread) ? ratio(nominal(), spread) : 1;
}

}  // namespace weft
