#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "core/base/random.h"
#include "core/settings/settings.h"
#include "core/settings/timing.h"
#include "core/steering/fabric_loads.h"
#include "core/topology/node_id.h"

namespace weft {

// What one acknowledged packet met in the fabric. The last hop is left out: no path avoids it.
struct PathSample {
  SpineId spine = 0;
  Duration uplink_delay{};
  Duration downlink_delay{};
  bool is_scout = false;
};

struct Swap {
  SpineId in_use;
  SpineId spare;
};

// Chooses among one host's paths to one leaf. It is never offered a path that has failed.
class PathChooser {
 public:
  virtual ~PathChooser() = default;

  // The paths have changed. At least one is in use; spares may be scouted, but carry no data.
  virtual void use(std::span<const SpineId> in_use, std::span<const SpineId> spares) = 0;

  // A path that had failed is healthy again, and is about to be offered.
  virtual void welcome_back(SpineId /*spine*/) {}

  virtual SpineId choose(HostId destination, Instant now) = 0;
  virtual void learn(const PathSample& /*sample*/, Instant /*now*/) {}

  // These two are asked only when there are spares. A scout is a data packet without the data,
  // which comes back as a sample like any other.
  virtual std::optional<SpineId> take_scout() { return std::nullopt; }
  virtual std::optional<Swap> take_swap() { return std::nullopt; }

  // For operators: the path's share relative to the others, on any scale.
  virtual double weight_of(SpineId /*spine*/) const { return 1; }
};

// A way of placing packets. One per host, so that its choosers can pool what they learn.
class PathPolicy {
 public:
  virtual ~PathPolicy() = default;
  virtual std::unique_ptr<PathChooser> chooser_for(LeafId leaf) = 0;

  // Only where shares_loads().
  virtual void learn(FabricLoads&& /*loads*/) {}
};

struct PolicyContext {
  const Settings& settings;
  const Timing& timing;
  HostId self;
  Random& random;
};

// The one that settings.policy names, which must be among policy_names().
std::unique_ptr<PathPolicy> make_policy(const PolicyContext& context);

}  // namespace weft
