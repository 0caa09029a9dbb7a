#include <algorithm>
#include <map>

#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// A link is declared failed only if it has lately lost packets: never for congestion, for a sick
// host, or for a fault elsewhere.
class Blame final : public Checker {
 public:
  explicit Blame(RunState& state) : Checker("just blame", state) {}

  void link_judged(NodeId node, const LinkState& state, Instant now) override {
    Condition& worst = worst_[{state.link, state.version}];
    worst = std::max(worst, state.condition);
    // Changing a failed link from dead to lossy is not a new failure, and needs no new fault.
    const bool is_milder = state.condition == Condition::kLossy &&
                           worst_[{state.link, state.version - 1}] > Condition::kLossy;
    if (!state.failed() || is_milder) return;
    if (state_.origin != kNever && is_just(node, state, now - state_.origin)) return;
    report_violation("{} called {} {}", node.name(), state.link.name(), name_of(state.condition));
  }

 private:
  static constexpr int kMemory = 300;  // Round trips for which evidence may be gathered.

  bool is_just(NodeId witness, const LinkState& state, Duration time) const {
    return was_harmed(state.link, time) ||
           (was_harmed(state.link.reversed(), time) && !can_tell_directions(witness, state, time));
  }

  bool was_harmed(Link link, Duration time) const {
    const Plan& plan = state_.plan;
    return std::ranges::any_of(plan.scenario.faults, [&](const Fault& fault) {
      return fault.at <= time && fault.until >= time - kMemory * plan.round_trip &&
             harms(fault, link);
    });
  }

  // That takes a loop which crosses this direction alone, and comes home by another leaf and
  // another spine. Faults on links that no such loop crosses are no excuse.
  bool can_tell_directions(NodeId witness, const LinkState& state, Duration time) const {
    if (state.link.touches_host() || state.condition == Condition::kSilent) return false;
    const Shape& shape = state_.plan.shape();
    const bool is_up = state.link.to.is_spine();
    const Link up = is_up ? state.link : state.link.reversed();
    const auto is_sound = [&](Link link) {
      return !was_harmed(is_up ? link : link.reversed(), time);
    };
    const Link own{witness, up.from};
    if (witness.is_host() && !(is_sound(own) && is_sound(own.reversed()))) return false;
    int loops = 0;
    int sound = 0;
    for (int leaf = 0; leaf < shape.leaves; ++leaf) {
      for (int spine = 0; spine < shape.spines; ++spine) {
        if (leaf == up.from.index() || spine == up.to.index()) continue;
        ++loops;
        sound += is_sound(Link::down(up.to.index(), leaf)) && is_sound(Link::up(leaf, spine)) &&
                 is_sound(Link::down(spine, up.from.index()));
      }
    }
    return sound > 0 && (sound == loops || state_.plan.one_sound_loop_is_enough);
  }

  std::map<std::pair<Link, uint32_t>, Condition> worst_;  // By link and version.
};

}  // namespace

std::unique_ptr<Checker> check_blame(RunState& state) {
  return std::make_unique<Blame>(state);
}

}  // namespace weft::soak
