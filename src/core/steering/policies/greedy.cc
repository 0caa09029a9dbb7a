// The least loaded path by the switches' counters, which all hosts share. This is the obvious way
// to use telemetry, and it herds: everyone sees the same quiet link, and by the time that the next
// report arrives they have all filled it.
//
// It has every advantage that leaves it greedy. Hosts break ties each in its own way, and failed
// paths are dropped as under any other policy.

#include <algorithm>

#include "core/steering/policies/policies.h"

namespace weft {
namespace {

struct LatestLoads {
  FabricLoads loads;
  uint64_t edition = 0;
};

class Greedy final : public PlainChooser {
 public:
  Greedy(const PolicyContext& context, const LatestLoads& latest, LeafId leaf)
      : PlainChooser(context, leaf),
        latest_(latest),
        leaf_(leaf),
        leaves_(context.settings.shape.leaves),
        most_chosen_(static_cast<size_t>(context.settings.tuning.greedy_paths)) {}

  void use(std::span<const PathId> in_use, std::span<const PathId> spares) override {
    PlainChooser::use(in_use, spares);
    choose_the_best();
  }

  PathId choose(HostId, Instant) override {
    if (edition_ != latest_.edition) choose_the_best();
    if (++next_ >= best_.size()) next_ = 0;
    return best_[next_];
  }

  double weight_of(PathId spine) const override {
    return std::ranges::find(best_, spine) != best_.end() ? 1 : 0;
  }

 private:
  int load_at(PathId spine) const {
    if (latest_.edition == 0) return 0;
    return std::max(latest_.loads.uplinks[spine], latest_.loads.downlinks[spine * leaves_ + leaf_]);
  }

  // Ties keep the controller's order, which differs from host to host.
  void choose_the_best() {
    edition_ = latest_.edition;
    best_ = paths_;
    std::ranges::stable_sort(best_, {}, [this](PathId spine) { return load_at(spine); });
    best_.resize(std::min(most_chosen_, best_.size()));
  }

  const LatestLoads& latest_;
  LeafId leaf_;
  int leaves_;
  size_t most_chosen_;
  uint64_t edition_ = 0;
  std::vector<PathId> best_;
  size_t next_ = 0;
};

class GreedyPolicy final : public PathPolicy {
 public:
  explicit GreedyPolicy(const PolicyContext& context) : context_(context) {}

  std::unique_ptr<PathChooser> chooser_for(LeafId leaf) override {
    return std::make_unique<Greedy>(context_, latest_, leaf);
  }

  void learn(FabricLoads&& loads) override { latest_ = {std::move(loads), latest_.edition + 1}; }

 private:
  PolicyContext context_;
  LatestLoads latest_;
};

}  // namespace

std::unique_ptr<PathPolicy> make_greedy(const PolicyContext& context) {
  return std::make_unique<GreedyPolicy>(context);
}

}  // namespace weft
