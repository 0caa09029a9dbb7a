#include "core/health/host_cable_meter.h"

#include <algorithm>
#include <cmath>

#include "core/wire/health_messages.h"

namespace weft {
namespace {

// Of the nominal rate. Headers and acknowledgements leave data about 0.96 of it.
constexpr double kSlowBelow = 0.91;

// While traffic is all that prompts them, tests take a thousandth of what the cable carries.
constexpr int kPacketsPerProbe = 1024;

// Shapers and other packets of the priority class blur a train's length by a packet or two.
constexpr int kFewestToSpread = 12;

// A probe's number is that of its train times this, plus its place in the train.
constexpr uint64_t kNumbersPerTrain = 1 << 12;

// So many trains in a row must show a new rate, each within this factor of the best of the others.
// Short trains must be more: on a link that repeats packets, a few gaps may all be long by chance.
constexpr int kTrainsForVerdict = 6;
constexpr int kGapsForVerdict = 36;
constexpr double kSameRateWithin = 1.07;

// A processor takes at least this part of a full packet's time over a small one.
constexpr double kSmallGapOfAProcessor = 0.125;

// Between the trains of one test, data has the link for this many times as long as they do.
constexpr int kPauseInTrains = 4;

// A cable that seems to have healed is watched more closely, in case it is slow only in spells.
constexpr int kTrainsPerProbation = 16;
constexpr int kRarerWhileSlow = 4;

// A cable that has been sound for this many probations starts afresh.
constexpr int kRateProbationsRemembered = 16;
constexpr int kMostRateRelapses = 16;

bool are_alike(double share, double other) {
  return std::max(share, other) < kSameRateWithin * std::min(share, other);
}

}  // namespace

void HostCableMeter::Gaps::add(Instant at) {
  if (probes++ == 0) {
    first = at;
  } else {
    shortest = std::min(shortest, at - last);
  }
  last = at;
}

HostCableMeter::HostCableMeter(const Settings& settings, const Timing& timing, const FabricMap& map,
                               LinkTable& links, uint64_t id)
    : settings_(settings),
      timing_(timing),
      map_(map),
      links_(links),
      id_(id),
      short_gap_(scaled(settings.packet_time(), 1 / kSlowBelow)) {}

int HostCableMeter::stretches_per_test() const {
  return kPacketsPerProbe * timing_.probe_train / kPacketsInStretch;
}

// Other probes may have filled the queue ahead of a train, and a slow cable is slow to empty it.
Duration HostCableMeter::patience() const {
  return timing_.probe_patience + scaled(timing_.full_queue, 1 / latest_share() - 1);
}

// One slow stretch may be the pause between two steps.
bool HostCableMeter::end_stretch(Stretch& stretch, Instant now) {
  const bool is_slow = now - stretch.began > kPacketsInStretch * short_gap_;
  const bool is_suspect = is_slow && stretch.was_slow;
  // Pauses would use up the budget, and a cable that then slowed would wait for its test. So a
  // stretch in which no packet came quickly may borrow one.
  const int credit = stretch.has_short_gap ? 0 : stretches_per_test();
  stretch = {.began = now, .last = now, .was_slow = is_slow};
  stretches_until_test_ = std::max(stretches_until_test_ - 1, 0);
  if (!is_suspect || stretches_until_test_ > credit || deadline_ != kNever) return false;
  if (settings_.rate_is_nominal || !map_.knows(map_.self().index())) return false;
  deadline_ = now;
  return true;
}

std::optional<Packet> HostCableMeter::transmit(Instant now) {
  if (!is_sending_) return std::nullopt;
  const int index = left_.probes;
  const int length =
      (spread_ ? spread_->is_full_size(index) : !is_control_) ? settings_.slot_bytes() : 0;
  Packet probe = make_probe(map_.self(), {{up().to, map_.self()}}, id_,
                            trains_ * kNumbersPerTrain + index, length);
  // An adapter may take a whole train at once, and then sends it at the link's rate.
  const Instant leaves_at = std::max(start_, clear_at_);
  clear_at_ = leaves_at + settings_.link_rate.time_for(probe.link_bytes());
  left_.add(leaves_at);
  if (spread_) spread_->probe_left(index, leaves_at);
  is_sending_ = left_.probes < probes_in_train();
  deadline_ = now + patience();
  return probe;
}

bool HostCableMeter::probe_returned(const Packet& probe, Instant arrived_at, Instant now) {
  if (probe.stream_id != id_) return false;
  if (left_.probes == 0 || probe.offset / kNumbersPerTrain != trains_) return true;
  returned_.add(arrived_at);
  returned_.least_wait = std::min(returned_.least_wait, now - arrived_at);
  const auto index = static_cast<int>(probe.offset % kNumbersPerTrain);
  if (spread_) spread_->probe_returned(index, arrived_at);
  const bool is_last = index + 1 == probes_in_train();
  deadline_ = is_last ? now : now + patience();
  return true;
}

// A daemon that has restarted learns in this way that its cable is held to be slow.
void HostCableMeter::link_changed(const LinkState& state, Instant now) {
  const bool is_own = state.link == up() || state.link == up().reversed();
  if (!is_own) return;
  read_table();
  if (deadline_ == kNever) rest(now);
}

void HostCableMeter::read_table() {
  int percent = 100;
  for (const Link link : {up(), up().reversed()}) {
    percent = std::min<int>(percent, links_.state_of(link).rate_in_percent);
  }
  known_share_ = std::max(percent, 1) / 100.0;
}

void HostCableMeter::pause(int probes, double share, Instant now) {
  deadline_ = now + scaled(settings_.packet_time(), kPauseInTrains * probes / share);
}

void HostCableMeter::rest(Instant now) {
  spread_.reset();
  is_control_ = false;
  dissenting_trains_ = 0;
  stretches_until_test_ =
      std::min(stretches_until_test_, stretches_per_test()) + stretches_per_test();
  const Duration between = timing_.probation({}) / kTrainsPerProbation;
  const double known = known_share();
  if (known == 1) sound_since_ = kNever;
  const double rarer = sound_since_ == kNever ? kRarerWhileSlow / known : 1;
  deadline_ = known < 1 ? now + scaled(between, rarer) : kNever;
}

// Returns the share of the nominal rate that the train shows, which is 1 unless it is clearly less.
std::optional<double> HostCableMeter::end_train(Instant now) {
  ++trains_;
  const Gaps left = std::exchange(left_, {});
  const Gaps returned = std::exchange(returned_, {});
  // A cable that was the limit would leave the host time to read. A leaf that is short of time can
  // space a train out just as a slow cable does, and a verdict has the whole group plan again.
  if (known_share_ == 1 && timing_.is_behind()) {
    rest(now);
    return std::nullopt;
  }
  if (spread_) return end_spread_train(now);
  // A cable that loses most probes is for the tests of loss to judge.
  if (2 * returned.probes <= left.probes) {
    rest(now);
    return std::nullopt;
  }
  if (is_control_) {
    return end_control_train(
        left_slowly_ ? left.shortest : (returned.last - returned.first) / (returned.probes - 1),
        now);
  }
  // A processor that other ports keep busy may let only one probe out at each poll. Unlike a slow
  // cable, it also leaves each unread on its return, for a good part of the gap.
  if (settings_.shape.planes > 1 && known_share_ == 1 && left.shortest > short_gap_ &&
      returned.least_wait > left.shortest / 4) {
    rest(now);
    return std::nullopt;
  }
  const Duration gap = std::max({left.shortest, returned.shortest, settings_.packet_time()});
  const double share = std::max(ratio(settings_.packet_time(), gap), 0.01);
  const bool is_erratic = dissenting_trains_ > 0 && !are_alike(share, dissenting_share_);
  const bool has_spread = scaled(returned.last - returned.first - settings_.packet_time(),
                                 kSlowBelow) > left.last - left.first;
  if ((share < kSlowBelow && !is_erratic) || !has_spread) {
    return weigh(share < kSlowBelow ? share : 1, now, left.shortest > short_gap_);
  }
  start_spread_meter(now);
  return std::nullopt;
}

int HostCableMeter::probes_to_spread() const {
  return std::min(std::max(timing_.probe_train, kFewestToSpread), timing_.probe_window);
}

void HostCableMeter::start_spread_meter(Instant now) {
  if (known_share_ == 1 && (is_processor_busy_ || timing_.is_overloaded())) return rest(now);
  dissenting_trains_ = 0;
  is_control_ = false;
  spread_.emplace(probes_to_spread(), settings_.slot_bytes(), settings_.packet_time(), known_share_,
                  now);
  pause(timing_.probe_train, known_share_, now);
}

std::optional<double> HostCableMeter::end_spread_train(Instant now) {
  const std::optional<double> share = spread_->end_train(now);
  if (share) {
    return *share == 1 || *share == known_share_ ? weigh(*share, now) : convict(*share, now);
  }
  pause(spread_->is_control() ? probes_to_spread() : timing_.probe_train, known_share_, now);
  return std::nullopt;
}

// Returns a new share once the evidence for it is enough.
std::optional<double> HostCableMeter::weigh(double share, Instant now, bool left_slowly) {
  const double known = known_share();
  const Duration probation = timing_.probation({.relapses = relapses_});
  sound_since_ = share == 1 && known < 1 ? std::min(sound_since_, now) : kNever;
  if (sound_since_ <= now - probation) {
    healed_at_ = now;
    return 1;
  }
  if (share == 1 || (known < 1 && are_alike(share, known)) ||
      std::lround(100 * share) == std::lround(100 * known) ||
      (dissenting_trains_ > 0 && !are_alike(share, dissenting_share_))) {
    rest(now);
    return std::nullopt;
  }
  dissenting_share_ = dissenting_trains_++ == 0 ? share : std::max(dissenting_share_, share);
  if (dissenting_trains_ <
      std::max(kTrainsForVerdict, kGapsForVerdict / (timing_.probe_train - 1))) {
    pause(timing_.probe_train, share, now);
    return std::nullopt;
  }
  left_slowly_ = left_slowly;
  is_control_ = true;
  deadline_ = now;
  return std::nullopt;
}

// A host or leaf that takes longer over each packet than the link does makes every gap long too,
// but for small probes as well. On a slow cable those are as much closer as they are smaller.
std::optional<double> HostCableMeter::end_control_train(Duration gap, Instant now) {
  const Duration expected =
      scaled(settings_.link_rate.time_for(Packet().link_bytes()), 1 / dissenting_share_);
  const double of_full = std::min(kSmallGapOfAProcessor / dissenting_share_, 0.5);
  if (gap < std::max(scaled(settings_.packet_time(), of_full), 2 * expected)) {
    return convict(dissenting_share_, now);
  }
  start_spread_meter(now);
  return std::nullopt;
}

double HostCableMeter::convict(double share, Instant now) {
  sound_since_ = kNever;
  if (known_share_ == 1) {
    const Duration probation = timing_.probation({.relapses = relapses_});
    const bool is_relapse = healed_at_ > now - kRateProbationsRemembered * probation;
    relapses_ = is_relapse ? std::min(relapses_ + 1, kMostRateRelapses) : 0;
  }
  return share;
}

std::vector<LinkState> HostCableMeter::advance(Instant now) {
  if (now < deadline()) return {};
  if (left_.probes == 0) {
    is_sending_ = true;
    return {};
  }
  const std::optional<double> share = end_train(now);
  if (!share) return {};

  std::vector<LinkState> verdicts;
  for (const Link link : {up(), up().reversed()}) {
    const auto percent = static_cast<uint8_t>(std::lround(100 * *share));
    if (const auto state = links_.judge_rate(link, percent, now)) verdicts.push_back(*state);
  }
  read_table();
  rest(now);
  return verdicts;
}

}  // namespace weft
