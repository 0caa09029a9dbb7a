#include "check/evidence.h"

#include <algorithm>

namespace weft::check {

std::vector<Step> steps_of(const Route& route) {
  std::vector<Step> steps;
  for (size_t next = 1; next < route.size(); ++next) {
    const Link link{route[next - 1], route[next]};
    steps.push_back({link});
    if (next + 1 < route.size() && route[next + 1] == link.from) {
      steps.push_back({link, /*is_turn=*/true});
    }
  }
  return steps;
}

void Evidence::add(const Route& route, Trait trait, bool has_arrived) {
  for (const Step step : steps_of(route)) {
    tried_.insert(step.link);
    if (has_arrived) {
      by_trait_[trait].proven.insert(step);
      by_trait_[Trait::kSmall].proven.insert(step);
    } else {
      by_trait_[trait].lost_over[step.link].insert(route);
    }
  }
}

// A switch that turns any packet round is taken to turn them all.
bool Evidence::is_proven(Step step, Trait trait) const {
  return by_trait_.at(step.is_turn ? Trait::kSmall : trait).proven.contains(step);
}

int Evidence::doubts_about(Step step) const {
  return static_cast<int>(
      std::ranges::count_if(kTraits, [&](Trait trait) { return !is_proven(step, trait); }));
}

int Evidence::doubts_about(const Route& route) const {
  int doubts = 0;
  for (const Step step : steps_of(route)) doubts += doubts_about(step);
  return doubts;
}

bool Evidence::is_to_blame(Step suspect, Trait trait) const {
  const Link link = suspect.link;
  const auto& lost_over = by_trait_.at(trait).lost_over;
  if (is_proven(suspect, trait) || !lost_over.contains(link)) return false;
  const auto is_accounted_for = [&](Step step) {
    return is_proven(step, trait) || step.link == link || step.link == link.reversed();
  };
  return std::ranges::any_of(lost_over.at(link), [&](const Route& route) {
    const std::vector<Step> steps = steps_of(route);
    return std::ranges::count(steps, suspect) > 0 && std::ranges::all_of(steps, is_accounted_for);
  });
}

}  // namespace weft::check
