// Weft's own policy. Packets go round the paths in a fixed order, and feedback only nudges how
// often a path is skipped. Rotation leaves almost no random imbalance to correct, and since nobody
// ever jumps to the best path, there is no herd.
//
// A path's share is exp(lasting weight - share_gain * excess delay). The lasting weight integrates
// the excess, which finds the right split for a slow link; alone it would oscillate, since a queue
// integrates too, and the present delay damps it.
//
// A host with many peers comes round to each path only once in many round trips, and acts on each
// sample for that long. So its gains count in such laps, or they would make the queues that they
// are meant to level.
//
// A shallow buffer overflows at a delay that is too short to move the weights in time, above all
// those of many slow senders. So a path that drops more than the others also gets a cap on its
// share, which falls with each drop and rises only with packets that arrive without a long wait.

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <utility>

#include "core/steering/by_path.h"
#include "core/steering/policies/policies.h"

namespace weft {
namespace {

// Natural logarithms of a share, relative to even.
constexpr float kLeastWeight = -3.5F;  // Any lower, and it takes too long to climb back.
constexpr float kLeastShare = -5.0F;
constexpr float kMostWeight = 2.0F;
constexpr float kReturningWeight = -1.0F;  // The foot of the ramp for a path that was out of use.

// A sample is acted on for a whole lap, and so is this many laps old on average.
constexpr double kMeanAgeInLaps = 0.5;

// Shorter laps are within the gains' margin. A host that takes its few peers one at a time, as in
// halving-doubling, also seems to have such laps, and needs its full gains.
constexpr int kFewestLoopsInALap = 4;

constexpr float kBackOff = 1.0F;
constexpr float kLongestDelay = 4.0F;  // In round trips. A longer one says nothing more.

// A path's drop rate stands out by what exceeds twice the others', plus an allowance for chance.
// Its delay must exceed theirs too, by this part of a buffer.
constexpr float kPacketsInDropRate = 16;
constexpr float kDropsOverOthers = 2;
constexpr float kDropsByChance = 0.05F;
constexpr double kQueueOverOthers = 0.15;

// A cap falls by this many times the rate that stands out, and by as much as it had fallen before.
// A deeper cut at once would overload the other paths, which would then be cut in their turn.
constexpr float kCutPerDropRate = 6;
constexpr float kDeepestCut = 0.5F;

// A cap rises with each packet whose excess delay is under this part of a buffer, by a part of
// itself. A low one first waits for the path's drops to cease.
constexpr double kShortQueue = 0.25;
constexpr float kCapGrowth = 0.04F;
constexpr float kLongestCapStep = 0.02F;
constexpr float kLowCap = 0.3F;
constexpr float kFewDrops = 0.05F;

// The cap of a path that has been all but left.
constexpr float kTrickle = 0.02F;

// What a host has learnt of one link. Delays are in round trips.
struct Gauge {
  float delay = 0;
  float weight = 0;
  float cap = 1;  // On a path's share, as a part of the busiest path's.
};

struct UplinkGauge : Gauge {
  std::optional<LeafId> overflowed_to;  // The leaf on the way to which it last overflowed.
};

// The gauges of a host's uplinks, which all destinations share. They lie side by side, to be few
// cache lines.
class Uplinks {
 public:
  uint32_t index_of(Link uplink) {
    auto place = std::ranges::lower_bound(indices_, uplink, {}, &Index::first);
    if (place == indices_.end() || place->first != uplink) {
      place = indices_.emplace(place, uplink, gauges_.size());
      gauges_.emplace_back();
    }
    return place->second;
  }
  UplinkGauge& operator[](uint32_t index) { return gauges_[index]; }
  void prefetch() const { fetch_ahead(gauges_); }

  int64_t packets = 0;  // That have left by any of them,
  int64_t leaves = 0;   // for so many leaves.

 private:
  using Index = std::pair<Link, uint32_t>;

  std::vector<Index> indices_;  // Sorted.
  std::vector<UplinkGauge> gauges_;
};

class WeightedRotation final : public PathChooser {
 public:
  WeightedRotation(const PolicyContext& context, LeafId leaf, Uplinks& uplinks)
      : tuning_(context.settings.tuning),
        timing_(context.timing),
        random_(context.random),
        leaf_(leaf),
        uplink_part_(context.settings.shape.is_hashed() ? 0 : tuning_.uplink_part),
        all_uplinks_(uplinks) {}

  void describe(std::span<const Path> paths) override {
    gauges_.make_room_for(paths);
    for (const Path& path : paths) {
      gauges_[path.id].uplink = all_uplinks_.index_of(path.uplink());
    }
  }

  void use(std::span<const PathId> in_use, std::span<const PathId> spares) override {
    std::vector<Turn> turns;
    turns.reserve(in_use.size());
    auto known = turns_.begin();
    for (PathId path : in_use) {
      // They mostly keep their order.
      known = std::ranges::find(known, turns_.end(), path, &Turn::path);
      if (known == turns_.end()) known = std::ranges::find(turns_, path, &Turn::path);
      turns.push_back(known != turns_.end()
                          ? *known
                          : Turn{path, false, 1, static_cast<float>(random_.unit())});
    }
    turns_ = std::move(turns);
    spares_.assign(spares.begin(), spares.end());
    next_ = std::min(next_, turns_.size());
    swap_.reset();
    set_shares();
  }

  bool avoids_queues() const override { return true; }

  void back_off(PathId path) override {
    set_weight(path, std::max(weight_at(path) - kBackOff, kLeastWeight));
  }

  // Drops come in bursts, and cutting for each would overload the other paths in their turn.
  bool learn_drop(PathId path, bool all_are_long, Instant now) override {
    Gauges& gauges = gauges_[path];
    gauges.drop_rate += (1 - gauges.drop_rate) / kPacketsInDropRate;
    Instant& heeds_drops_at = heeds_drops_at_[path];
    if (now < heeds_drops_at) return false;
    const bool was_open = cap_at(path) > kTrickle;
    if (timing_.sluggishness() < 1) {
      if (lower_cap(path)) heeds_drops_at = now + loop_;
    } else if (!all_are_long) {
      // On so slow a fabric a cap would take seconds to rise again, and still fall too late.
      heeds_drops_at = now + loop_;
      const float lowered = weight_at(path) - static_cast<float>(tuning_.drop_weight);
      if (lowered > kLeastShare) set_weight(path, lowered);
    }
    return was_open && cap_at(path) <= kTrickle;
  }

  void learn_of_overflow(PathId path, bool is_at_uplink) override {
    Gauge& gauge = is_at_uplink ? uplink_of(path) : gauges_[path].onward;
    gauge.cap = std::min(gauge.cap, kTrickle);
    set_shares();
  }

  void welcome_back(PathId path) override {
    gauges_[path].onward.delay = -uplink_of(path).delay;
    set_weight(path, kReturningWeight);
    gauges_[path].onward.cap = uplink_of(path).cap = 1;
    gauges_[path].drop_rate = 0;
  }

  PathId choose(HostId, Instant) override {
    ++packets_since_scout_;
    ++all_uplinks_.packets;
    while (true) {
      if (next_ == turns_.size()) start_lap();
      Turn& turn = turns_[next_++];
      turn.credit += turn.share;
      if (turn.credit >= 1) {
        turn.credit -= 1;
        return turn.path;
      }
    }
  }

  void learn(const PathSample& sample, Instant) override {
    // One sample cannot say which link it waited at. But what is laid to the uplink adds up over
    // destinations if it belongs there, and cancels if it does not.
    Gauges& gauges = gauges_[sample.path];
    loop_ = std::max({timing_.steering_loop, sample.age, scaled(lap_, kMeanAgeInLaps)});
    const auto excess = static_cast<float>(ratio(sample.excess, loop_));
    const float surprise =
        std::clamp(excess, -kLongestDelay, kLongestDelay) - delay_at(sample.path);
    all_uplinks_[gauges.uplink].delay += static_cast<float>(uplink_part_) * surprise;
    gauges.onward.delay += static_cast<float>(1 - uplink_part_) * surprise;
    samples_ += sample.packets;
    if (!sample.is_scout) gauges.drop_rate -= gauges.drop_rate / kPacketsInDropRate;
    if (ratio(sample.excess, timing_.full_queue) < kShortQueue) raise_cap(sample.path);
    if (sample.is_scout) consider_swap(sample.path);
  }

  std::optional<PathId> take_scout() override {
    if (static_cast<double>(packets_since_scout_) < tuning_.scout_every) return std::nullopt;
    packets_since_scout_ = 0;
    return spares_[++scouts_ % spares_.size()];
  }

  std::optional<Swap> take_swap() override {
    if (swap_) {
      // The newcomer takes over the load of the path that it replaces.
      set_weight(swap_->spare, std::max(weight_at(swap_->in_use), kReturningWeight));
    }
    return std::exchange(swap_, std::nullopt);
  }

  double evenness() const override { return evenness_; }
  double open_part() const override { return open_part_; }

  double weight_of(PathId path) const override {
    const auto turn = std::ranges::find(turns_, path, &Turn::path);
    return turn == turns_.end() ? 0 : turn->share;
  }

  void prefetch(Prefetcher& /*prefetcher*/) const override {
    fetch_ahead(turns_.data() + next_, 2 * sizeof(Turn));
  }
  std::array<PathId, 2> likely_choices() const override {
    if (next_ + 2 > turns_.size()) return PathChooser::likely_choices();
    return {turns_[next_].path, turns_[next_ + 1].path};
  }
  void prefetch_state(PathId path) const override { fetch_ahead(&gauges_[path], sizeof(Gauges)); }

 private:
  struct Turn {
    PathId path;
    bool is_capped;
    float share;   // The chance of being used on a lap; the greatest is 1.
    float credit;  // Makes that chance exact. Its random start is the host's own phase.
  };

  struct Gauges {
    uint32_t uplink = 0;  // In Uplinks.
    Gauge onward;
    float drop_rate = 0;  // The part of its latest packets that full queues have dropped.
  };

  UplinkGauge& uplink_of(PathId path) const { return all_uplinks_[gauges_[path].uplink]; }

  float weight_at(PathId path) const {
    return uplink_of(path).weight + gauges_[path].onward.weight;
  }
  float delay_at(PathId path) const { return uplink_of(path).delay + gauges_[path].onward.delay; }
  void set_weight(PathId path, float weight) {
    gauges_[path].onward.weight = weight - uplink_of(path).weight;
  }

  float cap_at(PathId path) const {
    return std::min(uplink_of(path).cap, gauges_[path].onward.cap);
  }

  // Drops at the receiver's link, or at uplinks that are all full, fall on all paths alike.
  float drop_rate_beside(PathId path) const {
    float drops = 0;
    float shares = 0;
    for (const Turn& turn : turns_) {
      if (turn.path == path) continue;
      drops += turn.share * gauges_[turn.path].drop_rate;
      shares += turn.share;
    }
    return drops / shares;
  }

  // Returns whether the path stood out, and was cut.
  bool lower_cap(PathId path) {
    // In a deep buffer, what a suspended path seems to have dropped may only be late.
    if (weight_of(path) == 0 && 2 * timing_.full_queue > timing_.feedback) return false;
    if (turns_.size() < 2 || loop_ == 0s || tuning_.drop_weight == 0) {
      return false;
    }
    Gauges& gauges = gauges_[path];
    const float excess =
        gauges.drop_rate - kDropsOverOthers * drop_rate_beside(path) - kDropsByChance;
    if (excess <= 0 || delay_at(path) < kQueueOverOthers * ratio(timing_.full_queue, loop_)) {
      return false;
    }
    const float cut = static_cast<float>(tuning_.drop_weight) *
                      std::min(kCutPerDropRate * excess + 1 - gauges.onward.cap, kDeepestCut);
    // From the cap and not the share, which a passing delay may have lowered for a moment.
    float cap = std::max(cap_at(path) - cut, std::exp(kLeastShare));
    gauges.onward.cap = std::min(gauges.onward.cap, cap);
    // One leaf's drops may be at its own link. Those of two point to the uplink that they share.
    if (uplink_part_ > 0 &&
        std::exchange(all_uplinks_[gauges.uplink].overflowed_to, leaf_).value_or(leaf_) != leaf_) {
      all_uplinks_[gauges.uplink].cap = std::min(all_uplinks_[gauges.uplink].cap, cap);
    }
    set_shares();
    return true;
  }

  void raise_cap(PathId path) {
    Gauges& gauges = gauges_[path];
    const float cap = cap_at(path);
    if (cap == 1 || (cap < kLowCap && gauges.drop_rate > kFewDrops)) return;
    const float step = std::min(kCapGrowth * cap, kLongestCapStep);
    gauges.onward.cap = std::min(gauges.onward.cap + step, 1.0F);
    all_uplinks_[gauges.uplink].cap = std::min(all_uplinks_[gauges.uplink].cap + step, 1.0F);
    if (gauges.onward.cap == 1 && all_uplinks_[gauges.uplink].overflowed_to == leaf_) {
      all_uplinks_[gauges.uplink].overflowed_to.reset();
    }
  }

  // By the host's packets and not by the clock, and by the shorter of two laps. A stall, or a spell
  // of sending to other leaves alone, says nothing of how long the next lap will be. Nor does a
  // leaf that gets only a trickle count for more than if the host sent to all alike.
  void measure_lap() {
    if (!std::exchange(has_lapped_, true)) ++all_uplinks_.leaves;
    const int64_t packets = all_uplinks_.packets - std::exchange(lap_began_, all_uplinks_.packets);
    const int64_t if_all_alike = all_uplinks_.leaves * std::ssize(turns_);
    lap_ = std::min({packets, std::exchange(packets_in_last_lap_, packets), if_all_alike}) *
           timing_.packet;
    if (lap_ < kFewestLoopsInALap * timing_.steering_loop) lap_ = {};
  }

  void start_lap() {
    next_ = 0;
    measure_lap();
    if (samples_ == 0) return;
    // Gains count in round trips' worth of samples, so a slow sender, who matters less, moves less.
    const auto round_trips = static_cast<float>(
        std::min(ratio(std::exchange(samples_, 0) * timing_.packet, loop_), 1.0));
    integrate([&](PathId path) -> Gauge& { return uplink_of(path); }, round_trips);
    integrate([&](PathId path) -> Gauge& { return gauges_[path].onward; }, round_trips);
    set_shares();
  }

  // A weight rests where its path's queue makes up for the leak. If that took more queue than a
  // switch holds, the link would rest in overload, so the leak is less where buffers are shallow.
  float leak() const {
    const double bearable = tuning_.weight_gain * tuning_.resting_queue *
                            ratio(timing_.full_queue, timing_.steering_loop) / -kLeastWeight;
    return static_cast<float>(std::min(tuning_.weight_leak, bearable));
  }

  // A path that its cap holds down is left out, or its short queue would wind its weight up.
  template <typename GaugeOf>
  void integrate(GaugeOf gauge_of, float round_trips) {
    Gauge mean;
    float paths = 0;
    for (const Turn& turn : turns_) {
      if (turn.is_capped) continue;
      ++paths;
      mean.delay += gauge_of(turn.path).delay;
      mean.weight += gauge_of(turn.path).weight;
    }
    if (paths == 0) return;
    mean = {mean.delay / paths, mean.weight / paths};
    const float gain = static_cast<float>(tuning_.weight_gain) * round_trips;
    // A path's base delay is known no better than the noise. Hosts err differently, so no queue can
    // cancel all their errors, and weights that added them up would drift ever further apart.
    const auto noise = static_cast<float>(ratio(timing_.noise, loop_));
    const float kept = 1 - leak() * round_trips;
    for (const Turn& turn : turns_) {
      if (turn.is_capped) continue;
      Gauge& gauge = gauge_of(turn.path);
      const float excess = gauge.delay - mean.delay;
      const float sure = excess - std::clamp(excess, -noise, noise);
      gauge.weight =
          std::clamp((gauge.weight - mean.weight) * kept - gain * sure, kLeastWeight, kMostWeight);
    }
  }

  void set_shares() {
    float greatest = -INFINITY;
    for (Turn& turn : turns_) {
      turn.share =
          weight_at(turn.path) - static_cast<float>(tuning_.share_gain) * delay_at(turn.path);
      greatest = std::max(greatest, turn.share);
    }
    // Even the worst path carries a trickle, or nobody would learn that it has recovered.
    float busiest = 0;
    float caps = 0;
    for (Turn& turn : turns_) {
      const float wanted = std::exp(std::max(turn.share - greatest, kLeastShare));
      const float cap = cap_at(turn.path);
      turn.is_capped = wanted > cap;
      turn.share = std::min(wanted, cap);
      busiest = std::max(busiest, turn.share);
      caps += cap;
    }
    open_part_ = caps / static_cast<float>(turns_.size());
    float total = 0;
    for (Turn& turn : turns_) {
      turn.share /= busiest;
      total += turn.share;
    }
    evenness_ = total / static_cast<float>(turns_.size());
  }

  // A swap upsets four links that had found their balance, and eager swapping feeds on the noise
  // that it makes. So only the least used path goes, rarely, and by chance, lest everyone who has
  // seen an idle link take it at once.
  void consider_swap(PathId spare) {
    if (std::ranges::find(spares_, spare) == spares_.end()) return;
    const Turn least = std::ranges::min(turns_, {}, &Turn::share);
    const double saving =
        (delay_at(least.path) - delay_at(spare)) * ratio(loop_, timing_.feedback) -
        tuning_.swap_cost;

    // With more paths, the weights alone can do more of the work.
    const auto paths = static_cast<double>(turns_.size());
    if (random_.chance(saving * tuning_.swap_rate / (paths * paths))) {
      swap_ = Swap{least.path, spare};
    }
  }

  const Tuning& tuning_;
  const Timing& timing_;
  Random& random_;
  LeafId leaf_;
  double uplink_part_;  // Nobody knows which hashed paths share an uplink.
  Uplinks& all_uplinks_;
  ByPath<Gauges> gauges_;
  std::map<PathId, Instant> heeds_drops_at_;

  std::vector<Turn> turns_;
  size_t next_ = 0;
  float evenness_ = 1;
  float open_part_ = 1;
  Duration
      loop_{};  // The unit of delays and of time, so that later feedback is acted on more gently.
  int samples_ = 0;  // Since the lap began.
  bool has_lapped_ = false;
  Duration lap_{};
  int64_t lap_began_ = all_uplinks_.packets;
  int64_t packets_in_last_lap_ = 0;

  std::vector<PathId> spares_;
  int64_t packets_since_scout_ = 0;  // Without spares it grows for as long as the daemon runs.
  size_t scouts_ = 0;
  std::optional<Swap> swap_;
};

class WeightedRotationPolicy final : public PathPolicy {
 public:
  explicit WeightedRotationPolicy(const PolicyContext& context) : context_(context) {}

  std::unique_ptr<PathChooser> chooser_for(LeafId leaf) override {
    return std::make_unique<WeightedRotation>(context_, leaf, uplinks_);
  }
  void prefetch() const override { uplinks_.prefetch(); }

 private:
  PolicyContext context_;
  Uplinks uplinks_;
};

}  // namespace

std::unique_ptr<PathPolicy> make_weighted_rotation(const PolicyContext& context) {
  return std::make_unique<WeightedRotationPolicy>(context);
}

}  // namespace weft
