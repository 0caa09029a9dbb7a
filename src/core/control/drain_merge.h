#pragma once

#include <map>

#include "core/control/fabric_config.h"

namespace weft {

using StampedDrains = std::map<Drain, DrainHistory::Stamps>;

StampedDrains stamped_drains(const FabricConfig& config);

// What is left of two configs' drains. The two are kept apart because their cablings may number the
// switches differently.
struct MergedDrains {
  StampedDrains of_first;  // With those that both have.
  StampedDrains of_second;
  DrainHistory history;  // With no stamps.
};

// Merges them as an observed-remove set: a drain is lifted only by a config that has seen the order
// for it and no longer has it. So neither undoes an order that it has missed, whatever their
// versions. If one drained what the other undrained, and neither knew of that, the drain stays.
MergedDrains merge_drains(const FabricConfig& first, const FabricConfig& second);

// Whether `config` has taken in all that `other` says of the drains.
bool knows_drains_of(const FabricConfig& config, const FabricConfig& other);

// The drains of `other` that `config` is taken to have seen only because its versions are later.
// That is wrong if their histories have parted.
std::set<Drain> drains_presumed_seen(const FabricConfig& config, const FabricConfig& other);

// The drains of `other` whose orders lie below the floor of `config`, although that would still
// list them if it had seen them.
std::set<Drain> drains_never_listed(const FabricConfig& config, const FabricConfig& other);

}  // namespace weft
