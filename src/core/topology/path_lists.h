#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/base/bitmap.h"
#include "core/base/shared_array.h"
#include "core/topology/path.h"
#include "core/topology/shape.h"

namespace weft {

inline constexpr LeafId kNoLeaf = 0xffff;

// The middle of a path, which many pairs of leaves share.
struct PlannedRoute {
  PathId id = 0;
  std::vector<NodeId> via;  // The switches between the two leaves.
  Bitmap reaches;           // By rack: whether the route can end at its leaf.

  Path between(LeafId from, LeafId to) const;

  bool operator==(const PlannedRoute&) const = default;
};

// What a plan says of one plane. It is the same for all hosts, and for all lanes of each.
struct PlaneMap {
  Shape shape;
  int plane = 0;
  std::vector<PlannedRoute> routes;           // As in the plan. Those of other planes are blank.
  SharedArray<LeafId> leaf_of;                // By host. kNoLeaf if it has no cable here.
  Bitmap hosts;                               // Those that have one.
  std::vector<std::vector<HostId>> hosts_in;  // By rack, in rising order.
  std::vector<Bitmap> racks_of;               // By spine: those that it has a cable to.

  // Nothing for a leaf of another plane.
  std::optional<size_t> rack_under(size_t leaf) const {
    const size_t rack = leaf - shape.leaf_at(plane, 0);
    return rack < hosts_in.size() ? std::optional(rack) : std::nullopt;
  }
};

// Which of a host's paths may differ between two of its path sets: those to these leaves, through
// these spines.
struct PathChanges {
  Bitmap leaves;
  Bitmap spines;
  bool are_only_drains = false;
  bool drains_all = false;  // Every link of the plane is now drained.

  bool includes(const Path& path) const {
    // Leaves and spines take turns.
    for (size_t hop = 1; hop < path.switches.size() && path.switches[hop].is_spine(); hop += 2) {
      if (spines[path.switches[hop].index()]) return true;
    }
    return false;
  }
};

// One host's paths in one plane, by destination leaf: those to use first, then the spares. There
// are none to its own leaf, nor to one that no cables lead to.
//
// In full they can take a megabyte, and most hosts talk to few leaves. So none is kept: a path is
// made when it is asked for.
class PathLists {
 public:
  explicit PathLists(size_t leaves = 0) : reached_(leaves) {}

  // `order` has the host's choices among the map's routes, the best first.
  PathLists(std::shared_ptr<const PlaneMap> map, LeafId home, std::vector<uint16_t> order);

  size_t size() const { return reached_.size(); }
  bool reaches(size_t leaf) const { return reached_[leaf]; }
  std::vector<Path> list(size_t leaf) const;

  // Parts of that list, without the cost of making all of it.
  size_t count(size_t leaf) const;
  Path at(size_t leaf, size_t index) const;
  std::optional<Path> find(size_t leaf, PathId id) const;

  // The first links of all its paths, in rising order.
  std::vector<Link> uplinks() const;

  // The leaves that it has several paths to, one of which begins with this link.
  Bitmap with_choice_of(Link uplink) const;

  // A leaf is among them if only the order of its paths differs.
  PathChanges changes_since(const PathLists& before) const;

  bool operator==(const PathLists& other) const;

 private:
  Bitmap as_leaves(Bitmap racks) const;
  bool leads_to(uint16_t route, size_t leaf) const {
    return map_->routes[route].reaches[*map_->rack_under(leaf)];
  }

  std::shared_ptr<const PlaneMap> map_;
  LeafId home_ = kNoLeaf;
  std::vector<uint16_t> order_;
  Bitmap reached_;         // By leaf.
  Bitmap reached_by_all_;  // Those that every route in `order_` leads to.
};

}  // namespace weft
