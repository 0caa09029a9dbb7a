// Plans of paths, which travel under a digest that the other fuzzers' damage never gets past. A
// plan that is accepted must name only real links, and live hosts must bear it in the midst of
// their work, though it may move hosts, take away paths, and differ from what their peers were
// given.
#include <set>

#include "core/base/check.h"
#include "core/control/plan_encoding.h"
#include "core/topology/planner.h"
#include "tiny_fabric.h"

namespace weft {
namespace {

Topology some_topology(const Shape& shape, Input& input) {
  Topology topology = Topology::fully_cabled(shape);
  for (size_t changes = input.below(4); changes > 0; --changes) {
    const NodeId leaf = NodeId::leaf(static_cast<int>(input.below(shape.leaves)));
    const NodeId other = shape.neighbour(leaf, static_cast<Port>(input.below(shape.ports(leaf))));
    if (!topology.has_cable(leaf, other)) continue;
    topology.remove_cable(leaf, other);
    if (other.is_host() && input.below(2) == 1) {
      topology.add_cable(NodeId::leaf(static_cast<int>(input.below(shape.leaves))), other);
    }
  }
  return topology;
}

// The planner makes no route of more than one switch, but the format allows them.
void change_a_route(PathPlan& plan, const Shape& shape, Input& input) {
  if (plan.routes.empty()) return;
  PathPlan::Route& route = input.recent(plan.routes);
  if (input.below(2) == 1) route.id = static_cast<PathId>(input.below(shape.spines + 1));
  if (input.below(2) == 1) route.reaches[input.below(shape.leaves)].flip();
  for (size_t turns = input.below(3); turns > 0; --turns) {
    route.via.push_back(NodeId::leaf(static_cast<int>(input.below(shape.leaves + 1))));
    route.via.push_back(NodeId::spine(static_cast<int>(input.below(shape.spines + 1))));
  }
}

std::optional<PathPlan> some_plan(const Shape& shape, Input& input) {
  PathPlan plan = make_plan(some_topology(shape, input), shape);
  if (input.below(2) == 1) change_a_route(plan, shape, input);
  std::string bytes = write_plan(plan, shape);
  WEFT_CHECK(read_plan(bytes, shape) ==
             (plan.is_valid(shape) ? std::optional(plan) : std::nullopt));
  for (size_t changes = input.below(4) / 2; changes > 0; --changes) {
    const size_t place = input.below(bytes.size());
    bytes.replace(place, 1, input.text(input.below(3)));
  }
  return read_plan(bytes, shape);
}

void check_paths(const PathSet& paths, HostId host, const Shape& shape) {
  for (int leaf = 0; leaf < shape.leaves; ++leaf) {
    std::set<PathId> ids;
    for (const Path& path : paths.to_leaf.list(leaf)) {
      WEFT_CHECK(path.id < shape.spines && ids.insert(path.id).second);
      WEFT_CHECK(path.switches[0] == NodeId::leaf(paths.leaf_of[host]));
      WEFT_CHECK(path.switches[path.length() - 1] == NodeId::leaf(leaf));
      for (const Link link : path.links()) WEFT_CHECK(shape.contains(link));
    }
  }
}

void hand_out(const PathPlan& plan, TinyFabric& fabric, Input& input) {
  const Shape& shape = fabric.settings().shape;
  for (int host = 0; host < shape.hosts(); ++host) {
    if (!plan.has_host(host) || input.below(4) == 1) continue;
    PathSet paths = plan.paths_of(host, shape);
    check_paths(paths, host, shape);
    paths.members.resize(shape.hosts(), true);
    if (input.below(4) == 1) paths.members[input.below(shape.hosts())] = false;
    if (input.below(4) == 1) paths.drained = std::vector{fabric.any_link(input)};
    fabric.host(host).install({std::move(paths)}, fabric.now());
  }
}

}  // namespace

void fuzz(Input input) {
  TinyFabric fabric;
  for (int moves = 0; moves < 100 && !input.empty(); ++moves) {
    fabric.meddle(input);
    if (input.below(4) != 0) continue;
    if (const auto plan = some_plan(fabric.settings().shape, input)) hand_out(*plan, fabric, input);
  }
  for (int steps = 0; steps < 300; ++steps) fabric.step();
}

}  // namespace weft
