#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "core/base/prefetcher.h"
#include "core/base/random.h"
#include "core/settings/settings.h"
#include "core/settings/timing.h"
#include "core/steering/fabric_loads.h"
#include "core/topology/node_id.h"
#include "core/topology/path.h"

namespace weft {

// What one acknowledged packet met.
struct PathSample {
  PathId path = 0;
  Duration delay{};   // In all of its queues together.
  Duration excess{};  // Over the other paths to its destination, so less what no path avoids.
  bool is_scout = false;
  Duration age{};   // How long it is taking for a choice of path to be heard of again.
  Duration jump{};  // Over the sample before, which most likely came by another path.
  int packets = 1;  // That it stands for.
};

struct Swap {
  PathId in_use;
  PathId spare;
};

// Chooses among one host's paths to one leaf. It is never offered a path that has failed.
class PathChooser {
 public:
  virtual ~PathChooser() = default;

  // The paths have changed. At least one is in use; spares may be scouted, but carry no data.
  virtual void use(std::span<const PathId> in_use, std::span<const PathId> spares) = 0;

  // What the ids stand for. Called before use(), and again whenever the controller changes them.
  virtual void describe(std::span<const Path> /*paths*/) {}

  // Whether a path is suspended for having a long queue. A rival that ignores delays must not be
  // helped in that way.
  virtual bool avoids_queues() const { return false; }

  // A path has been suspended for its long queue, and should be given less when it is back.
  virtual void back_off(PathId /*path*/) {}

  // A packet has been dropped at a full queue. `all_are_long` if the other paths have long ones
  // too. Returns whether it has now all but left the path.
  virtual bool learn_drop(PathId /*path*/, bool /*all_are_long*/, Instant /*now*/) { return false; }

  // Other hosts have had to leave one of this path's two links in that way.
  virtual void learn_of_overflow(PathId /*path*/, bool /*is_at_uplink*/) {}

  // A path that had failed is healthy again, and is about to be offered.
  virtual void welcome_back(PathId /*path*/) {}

  virtual PathId choose(HostId destination, Instant now) = 0;
  virtual void learn(const PathSample& /*sample*/, Instant /*now*/) {}

  // These two are asked only when there are spares. A scout is a data packet without the data,
  // which comes back as a sample like any other.
  virtual std::optional<PathId> take_scout() { return std::nullopt; }
  virtual std::optional<Swap> take_swap() { return std::nullopt; }

  // See PathRoom::evenness. A rival that does not keep count is paced as if it were even.
  virtual double evenness() const { return 1; }

  // The part of the paths in use that it has not given up because they overflow.
  virtual double open_part() const { return 1; }

  // Hints for the cache: what choose() needs, what it may give next, and what learn() needs.
  virtual void prefetch(Prefetcher& /*prefetcher*/) const {}
  virtual std::array<PathId, 2> likely_choices() const { return {kNoPath, kNoPath}; }
  virtual void prefetch_state(PathId /*path*/) const {}

  // For operators: the path's share relative to the others, on any scale.
  virtual double weight_of(PathId /*path*/) const { return 1; }
};

// A way of placing packets. One per host, so that its choosers can pool what they learn.
class PathPolicy {
 public:
  virtual ~PathPolicy() = default;
  virtual std::unique_ptr<PathChooser> chooser_for(LeafId leaf) = 0;

  virtual void prefetch() const {}  // What its choosers share.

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
