#include <algorithm>

#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// A link is declared failed only if it has lately lost packets or crawled: never for congestion,
// for a sick host, or for a fault elsewhere.
class Blame final : public Checker {
 public:
  explicit Blame(RunState& state) : Checker("just blame", state) {}

  void link_judged(NodeId node, const LinkState& state, Instant now) override {
    if (state.condition == Condition::kHealthy) return;
    if (state_.origin != kNever && is_just(node, state, now - state_.origin)) return;
    report_violation("{} called {} {}", node.name(), state.link.name(), name_of(state.condition));
  }

 private:
  static constexpr int kMemory = 300;  // Round trips for which evidence may be gathered.

  bool is_just(NodeId prober, const LinkState& state, Duration time) const {
    // A mark of gray or slow keeps a link in use. It must fit the cable, if not the direction.
    if (state.is_marked()) {
      return std::ranges::any_of(state_.plan.scenario.faults, [&](const Fault& fault) {
        return is_recent(fault, time) && (explains(fault, state.link, state.condition) ||
                                          explains(fault, state.link.reversed(), state.condition));
      });
    }
    const auto is_guilty = [&](Link link) {
      return has_crawled(link, time) ||
             (state.condition != Condition::kTooSlow && was_harmed(link, time));
    };
    if (!state_.plan.asks_for_exact_verdicts) {
      const auto is_faulty = [&](Link link) {
        return has_crawled(link, time) || was_harmed(link, time);
      };
      return is_faulty(state.link) || is_faulty(state.link.reversed());
    }
    return is_guilty(state.link) ||
           (is_guilty(state.link.reversed()) && !can_tell_directions(prober, state, time));
  }

  bool is_recent(const Fault& fault, Duration time) const {
    return fault.at <= time && fault.until >= time - kMemory * state_.plan.round_trip;
  }

  bool explains(const Fault& fault, Link link, Condition name) const {
    if (holds_back(state_.plan, fault, link)) return true;
    return name == Condition::kGray ? harms(fault, link) : slows(fault, link);
  }

  bool has_crawled(Link link, Duration time) const {
    return least_rate(state_.plan, link, time - kMemory * state_.plan.round_trip, time) <= kTooSlow;
  }

  bool was_harmed(Link link, Duration time) const {
    return std::ranges::any_of(state_.plan.scenario.faults, [&](const Fault& fault) {
      return is_recent(fault, time) && (harms(fault, link) || holds_back(state_.plan, fault, link));
    });
  }

  // That takes a loop which crosses this direction alone, and comes home by another leaf and
  // another spine. Faults on links that no such loop crosses are no excuse.
  bool can_tell_directions(NodeId prober, const LinkState& state, Duration time) const {
    if (state.link.touches_host()) return false;
    const auto is_sound = [&](Link link) {
      return !state_.has_lacked(link, time - kMemory * state_.plan.round_trip) &&
             !was_harmed(link, time) && !has_crawled(link, time);
    };
    const Link own{prober, state.link.to.is_spine() ? state.link.from : state.link.to};
    if (prober.is_host() && !(is_sound(own) && is_sound(own.reversed()))) return false;
    return has_detour(state_.plan.shape(), state.link, is_sound);
  }
};

}  // namespace

std::unique_ptr<Checker> check_blame(RunState& state) {
  return std::make_unique<Blame>(state);
}

}  // namespace weft::soak
