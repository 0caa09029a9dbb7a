#include "core/topology/planner.h"

#include <numeric>

#include "core/base/check.h"
#include "core/base/random.h"

namespace weft {
namespace {

// The hosts of a leaf take the rows of a Latin square, so however few paths are in use, each uplink
// is in as many sets as any other. Each leaf has a square of its own, or the downlinks would fall
// into a few classes that no weights could balance.
void shuffle_square(PathPlan::Leaf& leaf, uint64_t seed) {
  Random random(seed);
  leaf.first_row.resize(leaf.routes.size());
  std::iota(leaf.first_row.begin(), leaf.first_row.end(), 0);
  random.shuffle(leaf.routes);
  random.shuffle(leaf.first_row);
}

}  // namespace

PathPlan make_plan(const Topology& topology, const Shape& shape) {
  PathPlan plan{.version = topology.version(), .labels = topology.labels()};
  plan.leaves.resize(shape.all_leaves());
  for (const NodeId node : topology.switches()) {
    WEFT_CHECK(shape.contains(node));
    if (!node.is_spine()) continue;
    PathPlan::Route route{node.index(), {node}, std::vector<bool>(shape.leaves)};
    for (const NodeId leaf : topology.neighbours(node)) {
      WEFT_CHECK(leaf.is_leaf());
      route.reaches[shape.rack_under(leaf)] = true;
      plan.leaves[leaf.index()].routes.push_back(static_cast<uint16_t>(plan.routes.size()));
    }
    plan.routes.push_back(std::move(route));
  }
  for (int index = 0; index < shape.all_leaves(); ++index) {
    for (const NodeId node : topology.neighbours(NodeId::leaf(index))) {
      if (node.is_host()) plan.leaves[index].hosts.push_back(node.index());
    }
    shuffle_square(plan.leaves[index], index);
  }
  WEFT_CHECK(plan.is_valid(shape));
  return plan;
}

PathSet plan_paths(const Shape& shape, HostId host, int plane) {
  PathSet paths = make_plan(Topology::fully_cabled(shape), shape).paths_of(host, shape, plane);
  paths.members.assign(shape.hosts(), true);
  return paths;
}

}  // namespace weft
