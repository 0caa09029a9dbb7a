// Recycling of good paths, as in REPS: each packet that met only a short queue earns its path one
// more packet. With none earned, a path is drawn at random.

#include "core/base/ring.h"
#include "core/steering/policies/policies.h"

namespace weft {
namespace {

// The paper keeps 8, with an acknowledgement for every packet. Ours come in batches.
constexpr size_t kMostRemembered = 32;

class Reps final : public PlainChooser {
 public:
  Reps(const PolicyContext& context, LeafId leaf)
      : PlainChooser(context, leaf),
        mark_above_(scaled(context.timing.queue_unit, context.settings.tuning.reps_mark)) {}

  SpineId choose(HostId, Instant) override {
    while (!earned_.empty()) {
      if (const SpineId spine = earned_.pop(); is_in_use(spine)) return spine;
    }
    return any_spine();
  }

  void learn(const PathSample& sample, Instant) override {
    if (std::max(sample.uplink_delay, sample.downlink_delay) > mark_above_) return;
    if (earned_.size() == kMostRemembered) earned_.pop();
    earned_.push(sample.spine);
  }

 private:
  Duration mark_above_;
  Ring<SpineId> earned_;
};

}  // namespace

std::unique_ptr<PathPolicy> make_reps(const PolicyContext& context) {
  return std::make_unique<IndependentChoosers<Reps>>(context);
}

}  // namespace weft
