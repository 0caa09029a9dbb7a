#include <algorithm>

#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// A link that is sound again comes back by itself, in every host's view. One that has relapsed
// often is held out for longer than a run lasts.
class Healing final : public Checker {
 public:
  explicit Healing(RunState& state) : Checker("healing", state) {}

  std::optional<std::string> awaited() override {
    for (int host = 0; host < state_.plan.shape().hosts(); ++host) {
      const std::vector<LinkState> states = state_.fabric.host(host).machine()->link_states();
      for (const LinkState& state : states) {
        if (!state.failed() || !can_be_cleared(state.link) || still_crawls(state) ||
            is_held_out(state.link, states) || is_out_of_sight(state.link, NodeId::host(host))) {
          continue;
        }
        return fmt::format("host{} still holds {} to be {}", host, state.link.name(),
                           name_of(state.condition));
      }
    }
    return std::nullopt;
  }

 private:
  static constexpr int kMostRelapses = 2;
  static constexpr double kMildLoss = 0.1;

  bool is_sound(Link link) const {
    return std::ranges::none_of(state_.plan.scenario.faults, [&](const Fault& fault) {
      return fault.until == kForever &&
             (harms(fault, link) || holds_back(state_.plan, fault, link));
    });
  }

  // That takes a sound loop through it: back by the same cable, or by another leaf and spine.
  bool can_be_cleared(Link link) const {
    if (!is_sound(link)) return false;
    if (is_sound(link.reversed())) return true;
    if (!state_.plan.asks_for_exact_verdicts) return false;
    return has_detour(state_.plan.shape(), link, [this](Link crossed) {
      return is_sound(crossed) && least_rate(state_.plan, crossed, kForever, kForever) > kTooSlow;
    });
  }

  // Notices are repeated, so they get through a cable that loses some.
  bool carries_news(Link cable) const {
    return std::ranges::none_of(state_.plan.scenario.faults, [&](const Fault& fault) {
      const bool is_mild = (fault.kind == FaultKind::kLoss || fault.kind == FaultKind::kCorrupt) &&
                           fault.share <= kMildLoss;
      const auto spoils = [&](Link link) {
        return harms(fault, link) || holds_back(state_.plan, fault, link);
      };
      return fault.until == kForever && !is_mild && (spoils(cable) || spoils(cable.reversed()));
    });
  }

  // A host cannot follow a plane that it has lost for good, nor test a leaf's links there.
  bool is_out_of_sight(Link link, NodeId host) const {
    const Shape& shape = state_.plan.shape();
    if (shape.planes == 1) return false;
    const auto works = [this](Link cable) { return is_sound(cable) && is_sound(cable.reversed()); };
    bool has_prober = false;
    for (Port port = 0; port < shape.hosts_per_leaf; ++port) {
      has_prober |= works(shape.link_from(link.from.is_leaf() ? link.from : link.to, port));
    }
    return !has_prober || !carries_news(shape.link_from(host, shape.plane_of(link)));
  }

  bool still_crawls(const LinkState& state) const {
    const auto crawls = [this](Link link) {
      return least_rate(state_.plan, link, kForever, kForever) <= kTooSlow;
    };
    return crawls(state.link) || crawls(state.link.reversed());
  }

  static bool is_held_out(Link link, const std::vector<LinkState>& states) {
    return std::ranges::any_of(states, [link](const LinkState& state) {
      return (state.link == link || state.link == link.reversed()) &&
             state.relapses > kMostRelapses;
    });
  }
};

}  // namespace

std::unique_ptr<Checker> check_healing(RunState& state) {
  return std::make_unique<Healing>(state);
}

}  // namespace weft::soak
