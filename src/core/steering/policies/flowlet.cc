// Flowlet switching, as in LetFlow: a flow keeps its path until it pauses, and then draws another.
// A congested path makes its flows pause, so they drift away from it. Since this transport does not
// mind reordering, the pause can be far shorter than TCP would allow.

#include <unordered_map>

#include "core/steering/policies/policies.h"

namespace weft {
namespace {

class Flowlet final : public PlainChooser {
 public:
  Flowlet(const PolicyContext& context, LeafId leaf)
      : PlainChooser(context, leaf),
        gap_(scaled(context.timing.packet, context.settings.tuning.flowlet_gap)) {}

  PathId choose(HostId destination, Instant now) override {
    const auto [entry, is_new] = flows_.try_emplace(destination);
    Flow& flow = entry->second;
    if (is_new || now - flow.sent_at > gap_ || !is_in_use(flow.path)) flow.path = any_path();
    flow.sent_at = now;
    return flow.path;
  }

 private:
  struct Flow {
    PathId path = 0;
    Instant sent_at;
  };

  Duration gap_;
  std::unordered_map<HostId, Flow> flows_;
};

}  // namespace

std::unique_ptr<PathPolicy> make_flowlet(const PolicyContext& context) {
  return std::make_unique<IndependentChoosers<Flowlet>>(context);
}

}  // namespace weft
