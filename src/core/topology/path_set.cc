#include "core/topology/path_set.h"

#include <tuple>

namespace weft {

PathSet PathSet::blank(const Shape& shape) {
  static const SharedArray<LeafId> kUncabled(std::vector<LeafId>(NodeId::kMostHosts, kNoLeaf));
  return {.to_leaf = PathLists(shape.all_leaves()), .leaf_of = kUncabled.first(shape.hosts())};
}

bool PathSet::has_link(Link link) const {
  const auto [leaf, other] = link.from.is_leaf() ? link : link.reversed();
  const std::optional<size_t> rack = map ? map->rack_under(leaf.index()) : std::nullopt;
  if (!leaf.is_leaf() || !rack) return false;
  const size_t index = other.index();
  if (other.is_host()) return index < leaf_of.size() && leaf_of[index] == leaf.index();
  return other.is_spine() && index < map->racks_of.size() && *rack < map->racks_of[index].size() &&
         map->racks_of[index][*rack];
}

std::optional<HostId> PathSet::host_called(std::string_view name) const {
  for (const auto& [node, label] : labels) {
    if (node.is_host() && label.name == name) return node.index();
  }
  const std::optional<NodeId> node = NodeId::parse_numbered(name);
  if (!labels.empty() || !node || !node->is_host() || node->numbered_name() != name ||
      node->index() >= leaf_of.size()) {
    return std::nullopt;
  }
  return node->index();
}

Census PathSet::census(HostId self) const {
  Census census{static_cast<int>(map->hosts.count())};
  if (leaf_of[self] == kNoLeaf) return census;
  census.hosts_on_leaf = static_cast<int>(hosts_on(leaf_of[self]).size());
  for (int spine = 0; spine < map->shape.spines; ++spine) {
    census.uplinks += has_link(Link::up(leaf_of[self], map->shape.spine_at(plane, spine)));
  }
  return census;
}

PathChanges PathSet::changes_since(const PathSet& before, HostId self) const {
  PathChanges changes = to_leaf.changes_since(before.to_leaf);
  if (drained == before.drained) return changes;
  changes.are_only_drains = changes.spines.none();
  const size_t all = size_t{2} * (map->shape.leaves * map->shape.spines + map->shape.hosts());
  changes.drains_all = drained.size() == all;
  if (changes.drains_all || before.drained.size() == all) {
    changes.leaves.set();
    changes.spines.set();
    return changes;
  }
  std::vector<Link> links;
  std::ranges::set_symmetric_difference(drained, before.drained, std::back_inserter(links));
  for (const auto [from, to] : links) {
    if (from.is_host() || to.is_host()) continue;
    changes.spines.set((from.is_spine() ? from : to).index());
    if (to.is_leaf()) changes.leaves.set(to.index());
    if (from == NodeId::leaf(leaf_of[self])) changes.leaves.set();
  }
  return changes;
}

bool PathSet::operator==(const PathSet& other) const {
  const auto fields = [](const PathSet& set) {
    return std::tie(set.version, set.plane, set.protocol, set.members, set.to_leaf, set.leaf_of,
                    set.labels, set.drained, set.may_be_old);
  };
  return fields(*this) == fields(other) &&
         (map == other.map || (map && other.map && map->racks_of == other.map->racks_of));
}

}  // namespace weft
