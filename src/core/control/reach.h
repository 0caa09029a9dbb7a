#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "core/topology/path_plan.h"

namespace weft {

// What a path must keep clear of.
struct Obstacles {
  std::set<Link> links;
  std::set<std::vector<Link>> paths;

  Obstacles with(const std::vector<Link>& more) const;
};

// Who can send to whom, by a plan's paths and round some obstacles.
class Reach {
 public:
  // Two hosts or, in a fabric with one plane, two leaves.
  struct Pair {
    NodeId from;
    NodeId to;
  };

  Reach(const PathPlan& plan, const Shape& shape, const Obstacles& obstacles);

  // A pair that has a way here, and none in `next`.
  std::optional<Pair> find_cut(const Reach& next) const;

  // A pair of racks that has hosts and a way here but not `before`, and no way in `obstructed`.
  std::optional<Pair> find_new_cut(const Reach& before, const Reach& obstructed) const;

 private:
  using Planes = uint8_t;  // A bit for each.

  // One direction of a host's cables: the planes in which it is clear.
  struct End {
    int rack = -1;  // If there is no such host.
    Planes planes = 0;

    auto operator<=>(const End&) const = default;
  };

  void add_hosts(const PathPlan& plan, NodeId leaf, const Obstacles& obstacles);
  void add_paths(const PathPlan& plan, const std::vector<Bitmap>& ends, NodeId leaf,
                 const Obstacles& obstacles);
  bool has_hosts(int from, int to) const;
  bool joins(End from, End to) const;
  std::optional<Pair> find_hosts_cut(const Reach& next) const;

  template <typename Predicate>
  std::optional<Pair> find_racks(const Predicate& is_wanted) const;

  Shape shape_;
  std::vector<NodeId> rack_names_;            // None for a rack without hosts.
  std::vector<std::vector<Planes>> between_;  // By sending and then receiving rack.
  std::vector<End> senders_;                  // By host.
  std::vector<End> receivers_;
};

}  // namespace weft
