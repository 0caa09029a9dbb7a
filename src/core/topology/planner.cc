#include "core/topology/planner.h"

#include "core/base/check.h"

namespace weft {

PathPlan make_plan(const Topology& topology, const Shape& shape) {
  PathPlan plan{
      .implies_squares = true, .version = topology.version(), .labels = topology.labels()};
  plan.leaves.resize(shape.all_leaves());
  for (const NodeId node : topology.switches()) {
    WEFT_CHECK(shape.contains(node));
    if (!node.is_spine()) continue;
    PathPlan::Route route{node.index(), {node}, Bitmap(shape.leaves)};
    for (const NodeId leaf : topology.neighbours(node)) {
      WEFT_CHECK(shape.contains(Link{node, leaf}));
      route.reaches[shape.rack_under(leaf)] = true;
    }
    plan.routes.push_back(std::move(route));
  }
  for (int index = 0; index < shape.all_leaves(); ++index) {
    for (const NodeId node : topology.neighbours(NodeId::leaf(index))) {
      if (node.is_host()) plan.leaves[index].hosts.push_back(node.index());
    }
  }
  WEFT_CHECK(plan.is_valid(shape));
  plan.spell_out_squares(shape);
  return plan;
}

PathSet plan_paths(const Shape& shape, HostId host, int plane) {
  PathSet paths = make_plan(Topology::fully_cabled(shape), shape).paths_of(host, shape, plane);
  paths.members.resize(shape.hosts(), true);
  return paths;
}

}  // namespace weft
