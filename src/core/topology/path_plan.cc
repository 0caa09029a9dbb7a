#include "core/topology/path_plan.h"

#include <algorithm>
#include <utility>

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

// A host is in one rack, and has at most one cable into each plane.
bool has_valid_leaves(const PathPlan& plan, const Shape& shape) {
  if (std::ssize(plan.leaves) != shape.all_leaves()) return false;
  std::vector<NodeId> last_leaf(shape.hosts());
  for (int index = 0; index < shape.all_leaves(); ++index) {
    const NodeId leaf = NodeId::leaf(index);
    if (!is_valid_square(plan, leaf, shape)) return false;
    for (const HostId host : plan.leaves[index].hosts) {
      if (host >= shape.hosts()) return false;
      const NodeId other = std::exchange(last_leaf[host], leaf);
      if (other.is_none()) continue;
      if (other == leaf || shape.rack_under(other) != shape.rack_under(leaf)) return false;
    }
  }
  return true;
}

}  // namespace

bool PathPlan::is_valid(const Shape& shape) const {
  const auto is_valid_label = [&](const auto& entry) {
    const auto& [node, label] = entry;
    return shape.contains(node) && is_plain_name(label.name) &&
           (label.first_name.empty() || is_plain_name(label.first_name));
  };
  return std::ranges::all_of(labels, is_valid_label) &&
         std::ranges::all_of(routes,
                             [&](const Route& one) { return is_valid_route(one, shape); }) &&
         has_valid_leaves(*this, shape);
}

bool PathPlan::has_host(HostId host) const {
  return std::ranges::any_of(
      leaves, [&](const Leaf& leaf) { return std::ranges::count(leaf.hosts, host) > 0; });
}

int PathPlan::count_hosts(const Shape& shape) const {
  std::vector<bool> seen(shape.hosts());
  int count = 0;
  for (const Leaf& leaf : leaves) {
    for (const HostId host : leaf.hosts) count += mark_once(seen, host);
  }
  return count;
}

void PathPlan::fit_planes(const Shape& shape) {
  leaves.resize(shape.all_leaves());
  while (!routes.empty() && routes.back().id >= shape.all_spines()) routes.pop_back();
  std::erase_if(labels, [&](const auto& entry) { return !shape.contains(entry.first); });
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
  for (const auto& [node, label] : labels) topology.set_label(node, label);
  return topology;
}

Path PathPlan::path_by(const Route& route, LeafId from, LeafId to) {
  Path path{route.id, {NodeId::leaf(from)}};
  std::ranges::copy(route.via, path.switches.begin() + 1);
  path.switches[route.via.size() + 1] = NodeId::leaf(to);
  return path;
}

std::vector<Path> PathPlan::paths_between(LeafId from, LeafId to, size_t row) const {
  std::vector<Path> paths;
  if (from == to) return paths;
  const Leaf& leaf = leaves[from];
  paths.reserve(leaf.routes.size());
  for (const uint16_t column : leaf.first_row) {
    const Route& route = routes[leaf.routes[(column + row) % leaf.routes.size()]];
    if (route.reaches[to % route.reaches.size()]) paths.push_back(path_by(route, from, to));
  }
  return paths;
}

PathSet PathPlan::paths_of(HostId host, const Shape& shape, int plane) const {
  PathSet paths{.plane = plane};
  paths.leaf_of.assign(shape.hosts(), kNoLeaf);
  paths.to_leaf.resize(leaves.size());
  paths.spines_of.resize(leaves.size());
  for (int rack = 0; rack < shape.leaves; ++rack) {
    const LeafId leaf = shape.leaf_at(plane, rack);
    for (const HostId each : leaves[leaf].hosts) paths.leaf_of[each] = leaf;
    paths.spines_of[leaf].resize(shape.all_spines());
    for (const uint16_t route : leaves[leaf].routes) {
      paths.spines_of[leaf][routes[route].via.front().index()] = true;
    }
  }
  if (plane == 0) paths.labels = labels;
  const LeafId home = paths.leaf_of[host];
  if (home == kNoLeaf) return paths;
  const size_t row = std::ranges::find(leaves[home].hosts, host) - leaves[home].hosts.begin();
  for (int rack = 0; rack < shape.leaves; ++rack) {
    const LeafId leaf = shape.leaf_at(plane, rack);
    paths.to_leaf[leaf] = paths_between(home, leaf, row);
  }
  return paths;
}

}  // namespace weft
