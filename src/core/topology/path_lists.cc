#include "core/topology/path_lists.h"

#include <algorithm>
#include <utility>

namespace weft {
namespace {

// In place, since copying a path that has just been written field by field stalls the processor.
void write_path(const PlannedRoute& route, LeafId from, LeafId to, Path& blank) {
  blank.id = route.id;
  blank.switches[0] = NodeId::leaf(from);
  size_t length = 1;
  for (const NodeId node : route.via) blank.switches[length++] = node;
  blank.switches[length] = NodeId::leaf(to);
}

Path hashed_path(size_t source_port, LeafId from) {
  return {static_cast<PathId>(source_port), {NodeId::leaf(from)}};
}

}  // namespace

Path PlannedRoute::between(LeafId from, LeafId to) const {
  Path path;
  write_path(*this, from, to, path);
  return path;
}

PathLists::PathLists(std::shared_ptr<const PlaneMap> map, LeafId home, std::vector<uint16_t> order)
    : map_(std::move(map)), home_(home), order_(std::move(order)), reached_(map_->shape.leaves) {
  reached_by_all_ = ~reached_;
  for (const uint16_t route : order_) {
    reached_ |= map_->routes[route].reaches;
    reached_by_all_ &= map_->routes[route].reaches;
  }
  if (map_->shape.is_hashed()) reached_.set();
  reached_ = as_leaves(reached_).reset(home);
  reached_by_all_ = as_leaves(reached_by_all_) & reached_;
}

Bitmap PathLists::as_leaves(Bitmap racks) const {
  racks.resize(map_->shape.all_leaves());
  return racks << map_->shape.leaf_at(map_->plane, 0);
}

std::vector<Path> PathLists::list(size_t leaf) const {
  std::vector<Path> paths;
  if (!reaches(leaf)) return paths;
  const size_t rack = *map_->rack_under(leaf);
  size_t count = 0;
  paths.resize(map_->shape.source_ports + order_.size());
  for (; std::cmp_less(count, map_->shape.source_ports); ++count) {
    paths[count] = hashed_path(count, home_);
  }
  for (const uint16_t index : order_) {
    const PlannedRoute& route = map_->routes[index];
    if (route.reaches[rack]) write_path(route, home_, static_cast<LeafId>(leaf), paths[count++]);
  }
  paths.resize(count);
  return paths;
}

size_t PathLists::count(size_t leaf) const {
  if (!reaches(leaf)) return 0;
  if (map_->shape.is_hashed()) return map_->shape.source_ports;
  if (reached_by_all_[leaf]) return order_.size();
  return std::ranges::count_if(order_, [&](uint16_t route) { return leads_to(route, leaf); });
}

Path PathLists::at(size_t leaf, size_t index) const {
  if (map_->shape.is_hashed()) return hashed_path(index, home_);
  if (!reached_by_all_[leaf]) return list(leaf).at(index);
  return map_->routes[order_.at(index)].between(home_, static_cast<LeafId>(leaf));
}

std::optional<Path> PathLists::find(size_t leaf, PathId id) const {
  if (!reaches(leaf)) return std::nullopt;
  if (id < map_->shape.source_ports) return hashed_path(id, home_);
  for (const uint16_t index : order_) {
    const PlannedRoute& route = map_->routes[index];
    if (route.id != id || !leads_to(index, leaf)) continue;
    return route.between(home_, static_cast<LeafId>(leaf));
  }
  return std::nullopt;
}

std::vector<Link> PathLists::uplinks() const {
  std::vector<Link> links;
  for (const uint16_t index : order_) {
    const PlannedRoute& route = map_->routes[index];
    size_t other = route.reaches.find_first();
    if (other == map_->rack_under(home_)) other = route.reaches.find_next(other);
    if (other != Bitmap::npos) links.push_back({NodeId::leaf(home_), route.via.front()});
  }
  std::ranges::sort(links);
  links.erase(std::unique(links.begin(), links.end()), links.end());
  return links;
}

Bitmap PathLists::with_choice_of(Link uplink) const {
  if (order_.empty()) return reached_;
  Bitmap by_uplink(map_->shape.leaves);
  Bitmap by_one = by_uplink;
  Bitmap by_two = by_uplink;
  for (const uint16_t index : order_) {
    const PlannedRoute& route = map_->routes[index];
    if (Link{NodeId::leaf(home_), route.via.front()} == uplink) by_uplink |= route.reaches;
    by_two |= by_one & route.reaches;
    by_one |= route.reaches;
  }
  return as_leaves(by_uplink & by_two) & reached_;
}

PathChanges PathLists::changes_since(const PathLists& before) const {
  PathChanges changes{Bitmap(size()), Bitmap(NodeId::kMostSwitchesPerTier)};
  if (home_ != before.home_) return {~changes.leaves, ~changes.spines};
  if (map_ == before.map_ && order_ == before.order_) return changes;

  std::vector<const PlannedRoute*> earlier(map_->shape.all_spines());  // By id.
  for (const uint16_t index : before.order_) {
    earlier[before.map_->routes[index].id] = &before.map_->routes[index];
  }
  Bitmap racks(map_->shape.leaves);
  bool is_reordered = order_.size() != before.order_.size();
  for (size_t choice = 0; choice < order_.size(); ++choice) {
    const PlannedRoute& route = map_->routes[order_[choice]];
    const PlannedRoute* old = earlier[route.id];
    is_reordered =
        is_reordered || old != &before.map_->routes[before.order_[choice]] || old->via != route.via;
    if (old != nullptr && *old == route) continue;
    changes.spines.set(route.via.front().index());
    if (!is_reordered) racks |= old->reaches ^ route.reaches;
  }
  if (is_reordered) racks.set();
  changes.leaves = as_leaves(racks);
  return changes;
}

bool PathLists::operator==(const PathLists& other) const {
  bool is_same = size() == other.size();
  for (size_t leaf = 0; leaf < size() && is_same; ++leaf) is_same = list(leaf) == other.list(leaf);
  return is_same;
}

}  // namespace weft
