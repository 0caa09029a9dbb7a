#include "core/topology/path_plan.h"

#include <algorithm>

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

bool is_valid_square(const PathPlan& plan, const PathPlan::Leaf& leaf, const Shape& shape) {
  std::vector<bool> ids(shape.spines);
  std::vector<bool> columns(leaf.routes.size());
  const auto has_own_id = [&](uint16_t route) {
    return route < plan.routes.size() && mark_once(ids, plan.routes[route].id);
  };
  return leaf.first_row.size() == leaf.routes.size() &&
         std::ranges::all_of(leaf.routes, has_own_id) &&
         std::ranges::all_of(leaf.first_row, [&](uint16_t at) { return mark_once(columns, at); });
}

}  // namespace

bool PathPlan::is_valid(const Shape& shape) const {
  std::vector<bool> placed(shape.hosts());
  const auto is_valid_leaf = [&](const Leaf& leaf) {
    return is_valid_square(*this, leaf, shape) &&
           std::ranges::all_of(leaf.hosts, [&](HostId host) { return mark_once(placed, host); });
  };
  const auto is_valid_label = [&](const auto& entry) {
    const auto& [node, label] = entry;
    return shape.contains(node) && is_plain_name(label.name) &&
           (label.first_name.empty() || is_plain_name(label.first_name));
  };
  return std::ranges::all_of(labels, is_valid_label) && std::ssize(leaves) == shape.leaves &&
         std::ranges::all_of(leaves, is_valid_leaf) &&
         std::ranges::all_of(routes, [&](const Route& one) { return is_valid_route(one, shape); });
}

bool PathPlan::has_host(HostId host) const {
  return std::ranges::any_of(
      leaves, [&](const Leaf& leaf) { return std::ranges::count(leaf.hosts, host) > 0; });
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

std::vector<Path> PathPlan::paths_between(LeafId from, LeafId to, size_t row) const {
  std::vector<Path> paths;
  if (from == to) return paths;
  const Leaf& leaf = leaves[from];
  paths.reserve(leaf.routes.size());
  for (const uint16_t column : leaf.first_row) {
    const Route& route = routes[leaf.routes[(column + row) % leaf.routes.size()]];
    if (!route.reaches[to]) continue;
    Path& path = paths.emplace_back(Path{route.id, {NodeId::leaf(from)}});
    std::ranges::copy(route.via, path.switches.begin() + 1);
    path.switches[route.via.size() + 1] = NodeId::leaf(to);
  }
  return paths;
}

PathSet PathPlan::paths_of(HostId host, const Shape& shape) const {
  PathSet paths;
  paths.leaf_of.assign(shape.hosts(), kNoLeaf);
  paths.to_leaf.resize(leaves.size());
  for (size_t leaf = 0; leaf < leaves.size(); ++leaf) {
    for (const HostId each : leaves[leaf].hosts) paths.leaf_of[each] = static_cast<LeafId>(leaf);
  }
  paths.spines_of.assign(leaves.size(), std::vector<bool>(shape.spines));
  for (size_t leaf = 0; leaf < leaves.size(); ++leaf) {
    for (const uint16_t route : leaves[leaf].routes) {
      paths.spines_of[leaf][routes[route].via.front().index()] = true;
    }
  }
  paths.labels = labels;
  const LeafId home = paths.leaf_of[host];
  const size_t row = std::ranges::find(leaves[home].hosts, host) - leaves[home].hosts.begin();
  for (size_t leaf = 0; leaf < leaves.size(); ++leaf) {
    paths.to_leaf[leaf] = paths_between(home, static_cast<LeafId>(leaf), row);
  }
  return paths;
}

}  // namespace weft
