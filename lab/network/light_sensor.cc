#include "lab/network/light_sensor.h"

namespace weft {

void LightSensor::set_faults(const InjectedFaults& faults) {
  const auto is_own = [this](Link link) { return link.from == self_ || link.to == self_; };
  faults_.clear();
  for (const InjectedFault& injected : faults) {
    if (!injected.takes_light() || std::ranges::none_of(injected.fault.links, is_own)) continue;
    faults_.push_back(injected);
    for (const Link link : injected.fault.links) {
      const bool is_new = std::ranges::find(told_, link, &LightChange::link) == told_.end();
      if (is_new && is_own(link)) told_.push_back({link, true});
    }
  }
  if (!told_.empty()) next_change_ = Instant{};
}

void LightSensor::forget() {
  for (LightChange& told : told_) told.lit = true;
  if (!told_.empty()) next_change_ = Instant{};
}

std::optional<LightChange> LightSensor::take_change(Instant now) {
  if (now < next_change_) return std::nullopt;
  Instant next_change = kNever;
  for (LightChange& told : told_) {
    bool lit = true;
    for (const InjectedFault& injected : faults_) {
      if (!injected.covers(told.link)) continue;
      lit = lit && !injected.is_dark(now);
      next_change = std::min(next_change, injected.next_light_change(now));
    }
    if (lit != told.lit) {
      told.lit = lit;
      return told;
    }
  }
  next_change_ = next_change;
  return std::nullopt;
}

}  // namespace weft
