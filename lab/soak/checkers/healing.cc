#include <algorithm>

#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// A cable that is sound again comes back by itself, in every host's view. One that has relapsed
// often is held out for longer than a run lasts.
class Healing final : public Checker {
 public:
  explicit Healing(RunState& state) : Checker("healing", state) {}

  std::optional<std::string> awaited() override {
    for (int host = 0; host < state_.plan.shape().hosts(); ++host) {
      const std::vector<LinkState> states = state_.fabric.host(host).machine()->link_states();
      for (const LinkState& state : states) {
        if (!state.failed() || !is_sound(state.link) || still_crawls(state) ||
            is_held_out(state.link, states)) {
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

  bool is_sound(Link link) const {
    return std::ranges::none_of(state_.plan.scenario.faults, [&](const Fault& fault) {
      const auto spoils = [&](Link each) {
        return harms(fault, each) || holds_back(state_.plan, fault, each);
      };
      return fault.until == kForever && (spoils(link) || spoils(link.reversed()));
    });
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
