// Weft's own policy. Packets go round the paths in a fixed order, and feedback only nudges how
// often a path is skipped. Rotation leaves almost no random imbalance to correct, and since nobody
// ever jumps to the best path, there is no herd.
//
// A path's share is exp(lasting weight - share_gain * excess delay). The lasting weight integrates
// the excess, which finds the right split for a slow link; alone it would oscillate, since a queue
// integrates too, and the present delay damps it.

#include <algorithm>
#include <cmath>

#include "core/steering/policies/policies.h"

namespace weft {
namespace {

// Natural logarithms of a share, relative to even.
constexpr float kLeastWeight = -3.5F;  // Any lower, and it takes too long to climb back.
constexpr float kLeastShare = -5.0F;
constexpr float kMostWeight = 2.0F;
constexpr float kReturningWeight = -1.0F;  // The foot of the ramp for a path that was out of use.

constexpr double kLeastSaving = 0.1;  // For a swap, in round trips.

// What a host has learnt of one link. Delays are in round trips.
struct Gauge {
  float delay = 0;
  float weight = 0;
};

class WeightedRotation final : public PathChooser {
 public:
  WeightedRotation(const PolicyContext& context, std::vector<Gauge>& uplinks)
      : tuning_(context.settings.tuning),
        random_(context.random),
        units_per_tick_(1.0F / static_cast<float>(context.timing.feedback.count())),
        round_trips_per_packet_(
            static_cast<float>(ratio(context.timing.packet, context.timing.feedback))),
        uplinks_(uplinks),
        downlinks_(uplinks.size()) {}

  void use(std::span<const SpineId> in_use, std::span<const SpineId> spares) override {
    std::vector<Turn> turns;
    for (SpineId spine : in_use) {
      const auto known = std::ranges::find(turns_, spine, &Turn::spine);
      turns.push_back(known != turns_.end() ? *known
                                            : Turn{spine, 1, static_cast<float>(random_.unit())});
    }
    turns_ = std::move(turns);
    spares_.assign(spares.begin(), spares.end());
    next_ = std::min(next_, turns_.size());
    swap_.reset();
    set_shares();
  }

  void welcome_back(SpineId spine) override {
    uplinks_[spine].delay = 0;
    downlinks_[spine] = {0, kReturningWeight - uplinks_[spine].weight};
  }

  SpineId choose(HostId, Instant) override {
    ++packets_since_scout_;
    while (true) {
      if (next_ == turns_.size()) start_lap();
      Turn& turn = turns_[next_++];
      turn.credit += turn.share;
      if (turn.credit >= 1) {
        turn.credit -= 1;
        return turn.spine;
      }
    }
  }

  void learn(const PathSample& sample, Instant) override {
    uplinks_[sample.spine].delay =
        static_cast<float>(sample.uplink_delay.count()) * units_per_tick_;
    downlinks_[sample.spine].delay =
        static_cast<float>(sample.downlink_delay.count()) * units_per_tick_;
    ++samples_;
    if (sample.is_scout) consider_swap(sample.spine);
  }

  std::optional<SpineId> take_scout() override {
    if (static_cast<double>(packets_since_scout_) < tuning_.scout_every) return std::nullopt;
    packets_since_scout_ = 0;
    return spares_[++scouts_ % spares_.size()];
  }

  std::optional<Swap> take_swap() override {
    if (swap_) {
      // The newcomer takes over the load of the path that it replaces.
      downlinks_[swap_->spare].weight =
          std::max(weight_at(swap_->in_use), kReturningWeight) - uplinks_[swap_->spare].weight;
    }
    return std::exchange(swap_, std::nullopt);
  }

  double weight_of(SpineId spine) const override {
    const auto turn = std::ranges::find(turns_, spine, &Turn::spine);
    return turn == turns_.end() ? 0 : turn->share;
  }

 private:
  struct Turn {
    SpineId spine;
    float share;   // The chance of being used on a lap; the greatest is 1.
    float credit;  // Makes that chance exact. Its random start is the host's own phase.
  };

  float weight_at(SpineId spine) const { return uplinks_[spine].weight + downlinks_[spine].weight; }
  float delay_at(SpineId spine) const { return uplinks_[spine].delay + downlinks_[spine].delay; }

  void start_lap() {
    next_ = 0;
    if (samples_ == 0) return;
    // Gains count in round trips' worth of samples, so a slow sender, who matters less, moves less.
    const float round_trips =
        std::min(static_cast<float>(std::exchange(samples_, 0)) * round_trips_per_packet_, 1.0F);
    integrate(uplinks_, round_trips);
    integrate(downlinks_, round_trips);
    set_shares();
  }

  void integrate(std::vector<Gauge>& gauges, float round_trips) {
    Gauge mean;
    for (const Turn& turn : turns_) {
      mean.delay += gauges[turn.spine].delay;
      mean.weight += gauges[turn.spine].weight;
    }
    const auto paths = static_cast<float>(turns_.size());
    mean = {mean.delay / paths, mean.weight / paths};
    const float gain = static_cast<float>(tuning_.weight_gain) * round_trips;
    const float kept = 1 - static_cast<float>(tuning_.weight_leak) * round_trips;
    for (const Turn& turn : turns_) {
      Gauge& gauge = gauges[turn.spine];
      gauge.weight =
          std::clamp((gauge.weight - mean.weight) * kept - gain * (gauge.delay - mean.delay),
                     kLeastWeight, kMostWeight);
    }
  }

  void set_shares() {
    float greatest = -INFINITY;
    for (Turn& turn : turns_) {
      turn.share =
          weight_at(turn.spine) - static_cast<float>(tuning_.share_gain) * delay_at(turn.spine);
      greatest = std::max(greatest, turn.share);
    }
    // Even the worst path carries a trickle, or nobody would learn that it has recovered.
    for (Turn& turn : turns_) turn.share = std::exp(std::max(turn.share - greatest, kLeastShare));
  }

  // A swap upsets four links that had found their balance, and eager swapping feeds on the noise
  // that it makes. So only the least used path goes, rarely, and by chance, lest everyone who has
  // seen an idle link take it at once.
  void consider_swap(SpineId spare) {
    if (std::ranges::find(spares_, spare) == spares_.end()) return;
    float total = 0;
    for (const Turn& turn : turns_) total += turn.share;
    const Turn least = std::ranges::min(turns_, {}, &Turn::share);
    const double cost = kLeastSaving + tuning_.swap_cost * least.share / total;
    const double saving = delay_at(least.spine) - delay_at(spare) - cost;
    if (random_.chance(saving * tuning_.swap_rate)) swap_ = Swap{least.spine, spare};
  }

  const Tuning& tuning_;
  Random& random_;
  float units_per_tick_;
  float round_trips_per_packet_;
  std::vector<Gauge>& uplinks_;   // By spine. Shared, as the uplinks are, by all destinations.
  std::vector<Gauge> downlinks_;  // By spine.
  std::vector<Turn> turns_;
  size_t next_ = 0;
  int samples_ = 0;  // Since the lap began.

  std::vector<SpineId> spares_;
  int64_t packets_since_scout_ = 0;  // Without spares it grows for as long as the daemon runs.
  size_t scouts_ = 0;
  std::optional<Swap> swap_;
};

class WeightedRotationPolicy final : public PathPolicy {
 public:
  explicit WeightedRotationPolicy(const PolicyContext& context)
      : context_(context), uplinks_(context.settings.shape.spines) {}

  std::unique_ptr<PathChooser> chooser_for(LeafId) override {
    return std::make_unique<WeightedRotation>(context_, uplinks_);
  }

 private:
  PolicyContext context_;
  std::vector<Gauge> uplinks_;
};

}  // namespace

std::unique_ptr<PathPolicy> make_weighted_rotation(const PolicyContext& context) {
  return std::make_unique<WeightedRotationPolicy>(context);
}

}  // namespace weft
