#include "core/control/drain_merge.h"

#include <algorithm>

namespace weft {
namespace {

using Stamps = DrainHistory::Stamps;

DrainHistory history_without_stamps(const FabricConfig& config) {
  DrainHistory history = config.drain_history;
  history.stamps.clear();
  return history;
}

// Such histories began with the same unstamped drains. Of others only versions can tell.
bool have_same_floor(const DrainHistory& one, const DrainHistory& other) {
  return one.floor == other.floor && one.began_from == other.began_from;
}

// The drains of `config` whose orders `other` has not seen.
StampedDrains unseen_drains(const FabricConfig& config, const FabricConfig& other) {
  const DrainHistory& ours = config.drain_history;
  const DrainHistory& theirs = other.drain_history;
  const bool has_seen_unstamped =
      have_same_floor(ours, theirs) || other.has_later_drains_than(config);
  StampedDrains unseen;
  for (const auto& [drain, stamps] : stamped_drains(config)) {
    if (stamps.empty() && !has_seen_unstamped) unseen.try_emplace(drain);
    for (const auto& [term, order] : stamps) {
      if (!theirs.has_seen(term, {order, ours.terms.at(term).version})) unseen[drain][term] = order;
    }
  }
  return unseen;
}

DrainHistory joined_history(const FabricConfig& later, const FabricConfig& earlier) {
  DrainHistory history = history_without_stamps(later);
  history.floor = std::max(history.floor, earlier.drain_history.floor);
  for (const auto& [id, term] : earlier.drain_history.terms) {
    DrainHistory::Term& known = history.terms[id];
    known = {std::max(known.orders, term.orders), std::max(known.version, term.version),
             known.stays_listed || term.stays_listed};
  }
  return history;
}

}  // namespace

StampedDrains stamped_drains(const FabricConfig& config) {
  StampedDrains drains = config.drain_history.stamps;
  for (const Drain& drain : config.drains) drains.try_emplace(drain);
  return drains;
}

bool knows_drains_of(const FabricConfig& config, const FabricConfig& other) {
  return !other.has_later_drains_than(config) && config.drain_history.includes(other.drain_history);
}

std::set<Drain> drains_presumed_seen(const FabricConfig& config, const FabricConfig& other) {
  if (other.has_later_drains_than(config)) return {};
  const DrainHistory& ours = config.drain_history;
  const DrainHistory& theirs = other.drain_history;
  const auto is_forgotten = [&](const auto& stamp) {
    return !ours.terms.contains(stamp.first) && theirs.terms.at(stamp.first).version <= ours.floor;
  };
  std::set<Drain> presumed;
  for (const auto& [drain, stamps] : stamped_drains(other)) {
    const bool is_presumed =
        stamps.empty() ? !have_same_floor(ours, theirs) : std::ranges::any_of(stamps, is_forgotten);
    if (is_presumed) presumed.insert(drain);
  }
  return presumed;
}

std::set<Drain> drains_never_listed(const FabricConfig& config, const FabricConfig& other) {
  std::set<Drain> unlisted;
  for (const auto& [drain, stamps] : other.drain_history.stamps) {
    for (const auto& [id, order] : stamps) {
      const DrainHistory::Term& term = other.drain_history.terms.at(id);
      if (term.stays_listed && term.version <= config.drain_history.floor) unlisted.insert(drain);
    }
  }
  return unlisted;
}

MergedDrains merge_drains(const FabricConfig& first, const FabricConfig& second) {
  if (knows_drains_of(first, second)) {
    return {.of_first = stamped_drains(first), .history = history_without_stamps(first)};
  }
  if (knows_drains_of(second, first)) {
    return {.of_second = stamped_drains(second), .history = history_without_stamps(second)};
  }
  MergedDrains merged{.of_first = unseen_drains(first, second),
                      .of_second = unseen_drains(second, first),
                      .history = second.has_later_drains_than(first)
                                     ? joined_history(second, first)
                                     : joined_history(first, second)};
  const StampedDrains in_second = stamped_drains(second);
  for (const auto& [drain, stamps] : stamped_drains(first)) {
    const auto same = in_second.find(drain);
    if (same == in_second.end()) continue;
    Stamps& kept = merged.of_first[drain];
    std::ranges::set_intersection(stamps, same->second, std::inserter(kept, kept.end()));
    if (kept.empty() && !merged.of_second.contains(drain)) kept = stamps;
  }
  return merged;
}

}  // namespace weft
