#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "core/topology/path_plan.h"

namespace weft {

// The links that a path must keep clear of.
using Obstacles = std::set<Link>;

// Who can send to whom, by a plan's paths and round some obstacles.
class Reach {
 public:
  // A host, or a rack. Racks are judged without their hosts' cables, which may be mended while a
  // drain lasts.
  using Place = size_t;

  // Two hosts or, in a fabric with one plane, two leaves.
  struct Pair {
    NodeId from;
    NodeId to;
  };

  Reach(const PathPlan& plan, const Shape& shape, const Obstacles& obstacles,
        const std::vector<Link>& watched = {});

  bool joins(Place from, Place to) const { return planes_between(from, to) != 0; }
  bool joins_by_watched_link(Place from, Place to) const;

  // Two racks of the first one's plan, or else two of its hosts. Of places that are alike in all of
  // `reaches` only a few are tried, so `is_wanted` must go by nothing else.
  static std::optional<Pair> find_pair(std::initializer_list<const Reach*> reaches,
                                       const std::function<bool(Place, Place)>& is_wanted);

 private:
  using Planes = uint8_t;  // A bit for each.

  // The planes in which some stretch is clear, and those in which it is so by a watched link.
  struct Ways {
    Planes clear = 0;
    Planes watched = 0;

    auto operator<=>(const Ways&) const = default;
  };

  // One direction of a place's own cables.
  struct End {
    int rack = -1;  // If there is no such place.
    Ways ways;

    auto operator<=>(const End&) const = default;
  };

  // The racks that a route still reaches from its first switch, and those by a watched link.
  struct RouteEnds {
    Bitmap clear;
    Bitmap watched;
  };

  void add_hosts(const PathPlan& plan, NodeId leaf, const Obstacles& obstacles,
                 const std::set<Link>& watched);
  void add_paths(const PathPlan& plan, const std::vector<RouteEnds>& ends, NodeId leaf,
                 const Obstacles& obstacles, const std::set<Link>& watched);
  Planes planes_between(Place from, Place to) const;
  static std::vector<Place> sample(std::initializer_list<const Reach*> reaches,
                                   std::vector<End> Reach::*ends, Place first, Place last);

  Shape shape_;
  std::vector<std::vector<Ways>> between_;  // By sending and then receiving rack.

  // By place: the racks, and then the hosts.
  std::vector<NodeId> names_;
  std::vector<End> senders_;
  std::vector<End> receivers_;
};

}  // namespace weft
