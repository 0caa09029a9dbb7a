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
        timing_(context.timing),
        mark_(context.settings.tuning.reps_mark) {}

  PathId choose(HostId, Instant) override {
    while (!earned_.empty()) {
      if (const PathId path = earned_.pop(); is_in_use(path)) return path;
    }
    return any_path();
  }

  void learn(const PathSample& sample, Instant) override {
    if (sample.delay > scaled(timing_.queue_unit, mark_)) return;
    if (earned_.size() == kMostRemembered) earned_.pop();
    earned_.push(sample.path);
  }

 private:
  const Timing& timing_;
  double mark_;
  Ring<PathId> earned_;
};

}  // namespace

std::unique_ptr<PathPolicy> make_reps(const PolicyContext& context) {
  return std::make_unique<IndependentChoosers<Reps>>(context);
}

}  // namespace weft
