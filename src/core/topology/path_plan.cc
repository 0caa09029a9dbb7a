#include "core/topology/path_plan.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "core/base/random.h"

namespace weft {
namespace {

// Marks `index`. False if it is out of range or was marked before.
bool mark_once(std::vector<bool>& seen, size_t index) {
  if (index >= seen.size() || seen[index]) return false;
  seen[index] = true;
  return true;
}

bool is_valid_route(const PathPlan::Route& route, const Shape& shape) {
  const std::vector<NodeId>& via = route.via;
  if (via.empty() || via.size() + 2 > Path::kMostSwitches) return false;
  if (std::ssize(route.reaches) != shape.leaves) return false;
  for (size_t next = 1; next < via.size(); ++next) {
    if (!via[next].is_switch() || !shape.contains(Link{via[next - 1], via[next]})) return false;
  }
  return via.front().is_spine() && via.back().is_spine() && shape.contains(via.front());
}

bool is_valid_square(const PathPlan& plan, NodeId node, const Shape& shape) {
  const PathPlan::Leaf& leaf = plan.leaves[node.index()];
  const SpineId first_id = shape.spine_at(shape.plane_of(node), 0);
  std::vector<bool> ids(shape.spines);
  std::vector<bool> columns(leaf.routes.size());
  const auto has_own_id = [&](uint16_t route) {
    return route < plan.routes.size() && mark_once(ids, plan.routes[route].id - first_id) &&
           shape.contains(Link{node, plan.routes[route].via.front()});
  };
  return leaf.first_row.size() == leaf.routes.size() &&
         std::ranges::all_of(leaf.routes, has_own_id) &&
         std::ranges::all_of(leaf.first_row, [&](uint16_t at) { return mark_once(columns, at); });
}

// Squares can be implied only by one route through each spine, which has the spine's number.
bool has_usual_routes(const PathPlan& plan) {
  const auto is_usual = [](const PathPlan::Route& route) {
    return route.via.size() == 1 && route.via.front().index() == route.id;
  };
  return std::ranges::all_of(plan.routes, is_usual) &&
         std::ranges::adjacent_find(plan.routes, std::greater_equal(), &PathPlan::Route::id) ==
             plan.routes.end();
}

// A host is in one rack, and has at most one cable into each plane.
bool has_valid_leaves(const PathPlan& plan, const Shape& shape) {
  if (std::ssize(plan.leaves) != shape.all_leaves()) return false;
  std::vector<LeafId> last_leaf(shape.hosts(), kNoLeaf);
  for (int index = 0; index < shape.all_leaves(); ++index) {
    if (!plan.implies_squares && !is_valid_square(plan, NodeId::leaf(index), shape)) return false;
    for (const HostId host : plan.leaves[index].hosts) {
      if (host >= last_leaf.size()) return false;
      const int other = std::exchange(last_leaf[host], static_cast<LeafId>(index));
      if (other == kNoLeaf || other == index - shape.leaves) continue;
      if (other == index || (index - other) % shape.leaves != 0) return false;
    }
  }
  return true;
}

// A plan has long runs of hosts, which are far quicker to mark whole.
void add_hosts(std::span<const HostId> hosts, LeafId leaf, std::vector<LeafId>& leaf_of,
               Bitmap& cabled) {
  while (!hosts.empty()) {
    const size_t run = hosts.back() - hosts.front() + 1 == std::ssize(hosts) ? hosts.size() : 1;
    std::fill_n(leaf_of.begin() + hosts.front(), run, leaf);
    cabled.set(hosts.front(), run, true);
    hosts = hosts.subspan(run);
  }
}

}  // namespace

bool are_valid_labels(const Labels& labels, const Shape& shape) {
  return std::ranges::all_of(labels, [&](const auto& entry) {
    const auto& [node, label] = entry;
    return shape.contains(node) && is_plain_name(label.name) &&
           (label.first_name.empty() || is_plain_name(label.first_name));
  });
}

bool PathPlan::is_valid(const Shape& shape) const {
  return are_valid_labels(labels, shape) &&
         std::ranges::all_of(routes,
                             [&](const Route& one) { return is_valid_route(one, shape); }) &&
         (!implies_squares || has_usual_routes(*this)) && has_valid_leaves(*this, shape);
}

bool PathPlan::has_host(HostId host) const {
  return std::ranges::any_of(
      leaves, [&](const Leaf& leaf) { return std::ranges::count(leaf.hosts, host) > 0; });
}

// The hosts of a leaf take the rows of a Latin square, so however few paths are in use, each uplink
// is in as many sets as any other. Each leaf has a square of its own, or the downlinks would fall
// into a few classes that no weights could balance.
PathPlan::Leaf PathPlan::usual_square(LeafId leaf, const Shape& shape) const {
  const int plane = shape.plane_of(NodeId::leaf(leaf));
  const int rack = shape.rack_under(NodeId::leaf(leaf));
  Leaf square;
  for (auto route = std::ranges::lower_bound(routes, shape.spine_at(plane, 0), {}, &Route::id);
       route != routes.end() && route->id < shape.spine_at(plane + 1, 0); ++route) {
    if (route->reaches[rack]) {
      square.routes.push_back(static_cast<uint16_t>(route - routes.begin()));
    }
  }
  Random random(leaf);
  square.first_row.resize(square.routes.size());
  std::iota(square.first_row.begin(), square.first_row.end(), 0);
  random.shuffle(square.routes);
  random.shuffle(square.first_row);
  return square;
}

void PathPlan::spell_out_squares(const Shape& shape) {
  if (!std::exchange(implies_squares, false)) return;
  for (size_t leaf = 0; leaf < leaves.size(); ++leaf) {
    Leaf square = usual_square(static_cast<LeafId>(leaf), shape);
    square.hosts = std::move(leaves[leaf].hosts);
    leaves[leaf] = std::move(square);
  }
}

void PathPlan::fit_planes(const Shape& shape) {
  leaves.resize(shape.all_leaves());
  while (!routes.empty() && routes.back().id >= shape.all_spines()) routes.pop_back();
  for (const auto& [node, label] : Labels(labels)) {
    if (!shape.contains(node)) labels.erase(node);
  }
}

Topology PathPlan::topology() const {
  Topology topology;
  for (int index = 0; index < std::ssize(leaves); ++index) {
    const NodeId leaf = NodeId::leaf(index);
    for (const HostId host : leaves[index].hosts) topology.add_cable(leaf, NodeId::host(host));
    for (const uint16_t route : leaves[index].routes) {
      topology.add_cable(leaf, routes[route].via.front());
    }
  }
  topology.set_version(version);
  topology.set_labels(labels);
  return topology;
}

std::shared_ptr<const PlaneMap> PathPlan::map_of(int plane, const Shape& shape) const {
  auto map = std::make_shared<PlaneMap>(PlaneMap{shape, plane});
  map->routes.resize(routes.size());
  map->racks_of.resize(shape.all_spines());
  for (size_t index = 0; index < routes.size(); ++index) {
    const Route& route = routes[index];
    if (shape.plane_of(route.via.front()) != plane) continue;
    map->routes[index] = route;
    map->racks_of[route.via.front().index()] =
        implies_squares ? route.reaches : Bitmap(shape.leaves);
  }
  std::vector<LeafId> leaf_of(shape.hosts(), kNoLeaf);
  map->hosts.resize(shape.hosts());
  map->hosts_in.reserve(shape.leaves);
  for (int rack = 0; rack < shape.leaves; ++rack) {
    const LeafId leaf = shape.leaf_at(plane, rack);
    std::vector<HostId>& hosts = map->hosts_in.emplace_back(leaves[leaf].hosts);
    if (!std::ranges::is_sorted(hosts)) std::ranges::sort(hosts);
    add_hosts(hosts, leaf, leaf_of, map->hosts);
    for (const uint16_t route : leaves[leaf].routes) {
      map->racks_of[routes[route].via.front().index()].set(rack);
    }
  }
  map->leaf_of = std::move(leaf_of);
  return map;
}

PathSet PathPlan::paths_of(HostId host, const std::shared_ptr<const PlaneMap>& map) const {
  PathSet paths{.plane = map->plane,
                .to_leaf = PathLists(leaves.size()),
                .leaf_of = map->leaf_of,
                .map = map};
  if (map->plane == 0) paths.labels = labels;
  const LeafId home = paths.leaf_of[host];
  if (home == kNoLeaf) return paths;
  const size_t row = std::ranges::find(leaves[home].hosts, host) - leaves[home].hosts.begin();
  const Leaf square = implies_squares ? usual_square(home, map->shape) : leaves[home];
  std::vector<uint16_t> order;
  order.reserve(square.routes.size());
  for (const uint16_t column : square.first_row) {
    order.push_back(square.routes[(column + row) % square.routes.size()]);
  }
  paths.to_leaf = PathLists(map, home, std::move(order));
  return paths;
}

}  // namespace weft
