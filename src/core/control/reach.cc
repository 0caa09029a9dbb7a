#include "core/control/reach.h"

#include <algorithm>
#include <map>

namespace weft {
namespace {

// The racks that a route reaches from its first switch without any of these links.
Bitmap ends_without(const std::set<Link>& shut, const PathPlan::Route& route, const Shape& shape) {
  Bitmap racks = route.reaches;
  const auto is_shut = [&](NodeId from, NodeId to) { return shut.contains({from, to}); };
  if (std::ranges::adjacent_find(route.via, is_shut) != route.via.end()) racks.reset();
  for (auto link = shut.lower_bound({route.via.back(), {}});
       link != shut.end() && link->from == route.via.back(); ++link) {
    if (shape.contains(*link)) racks.reset(shape.rack_under(link->to));
  }
  return racks;
}

}  // namespace

Reach::Reach(const PathPlan& plan, const Shape& shape, const Obstacles& obstacles,
             const std::vector<Link>& watched)
    : shape_(shape),
      between_(shape.leaves, std::vector<Ways>(shape.leaves)),
      names_(shape.leaves + shape.hosts()),
      senders_(names_.size()),
      receivers_(names_.size()) {
  const std::set<Link> links(watched.begin(), watched.end());
  std::vector<RouteEnds> ends;
  for (const PathPlan::Route& route : plan.routes) {
    ends.push_back({ends_without(obstacles, route, shape), ~ends_without(links, route, shape)});
  }
  for (int leaf = 0; leaf < shape.all_leaves(); ++leaf) {
    add_hosts(plan, NodeId::leaf(leaf), obstacles, links);
    add_paths(plan, ends, NodeId::leaf(leaf), obstacles, links);
  }
}

void Reach::add_hosts(const PathPlan& plan, NodeId leaf, const Obstacles& obstacles,
                      const std::set<Link>& watched) {
  const int rack = shape_.rack_under(leaf);
  const auto add = [&](End& end, Link link) {
    end.rack = rack;
    if (obstacles.contains(link)) return;
    end.ways.clear |= 1 << shape_.plane_of(leaf);
    if (watched.contains(link)) end.ways.watched |= 1 << shape_.plane_of(leaf);
  };
  for (const HostId index : plan.leaves[leaf.index()].hosts) {
    const Place place = shape_.leaves + index;
    const NodeId host = names_[place] = NodeId::host(index);
    add(senders_[place], {host, leaf});
    add(receivers_[place], {leaf, host});
    if (!names_[rack].is_none()) continue;
    names_[rack] = shape_.planes == 1 ? leaf : host;
    senders_[rack] = receivers_[rack] = {rack, {.clear = UINT8_MAX}};
  }
}

void Reach::add_paths(const PathPlan& plan, const std::vector<RouteEnds>& ends, NodeId leaf,
                      const Obstacles& obstacles, const std::set<Link>& watched) {
  const int from = shape_.rack_under(leaf);
  RouteEnds reached{Bitmap(shape_.leaves), Bitmap(shape_.leaves)};
  reached.clear.set(from);
  Bitmap racks;
  for (const uint16_t index : plan.leaves[leaf.index()].routes) {
    const PathPlan::Route& route = plan.routes[index];
    const Link uplink{leaf, route.via.front()};
    if (obstacles.contains(uplink)) continue;
    racks = ends[index].clear;
    reached.clear |= racks;
    if (!watched.contains(uplink)) racks &= ends[index].watched;
    reached.watched |= racks;
  }
  const int plane = shape_.plane_of(leaf);
  for_each_bit(reached.clear, [&](size_t to) { between_[from][to].clear |= 1 << plane; });
  for_each_bit(reached.watched, [&](size_t to) { between_[from][to].watched |= 1 << plane; });
}

Reach::Planes Reach::planes_between(Place from, Place to) const {
  const End& near = senders_[from];
  const End& far = receivers_[to];
  const Planes shared = near.ways.clear & far.ways.clear;
  return shared == 0 ? 0 : shared & between_[near.rack][far.rack].clear;
}

bool Reach::joins_by_watched_link(Place from, Place to) const {
  const End& near = senders_[from];
  const End& far = receivers_[to];
  const Planes planes = planes_between(from, to);
  if (planes == 0) return false;
  const Planes watched =
      near.ways.watched | between_[near.rack][far.rack].watched | far.ways.watched;
  return (planes & watched) != 0;
}

// Most hosts of a rack are alike. Two of each sort are enough to make every sort of pair.
std::vector<Reach::Place> Reach::sample(std::initializer_list<const Reach*> reaches,
                                        std::vector<End> Reach::*ends, Place first, Place last) {
  std::map<std::vector<End>, int> seen;
  std::vector<Place> places;
  std::vector<End> sort;
  for (Place place = first; place < last; ++place) {
    sort.clear();
    for (const Reach* reach : reaches) sort.push_back((reach->*ends)[place]);
    if (sort.front().rack >= 0 && ++seen[sort] <= 2) places.push_back(place);
  }
  return places;
}

std::optional<Reach::Pair> Reach::find_pair(std::initializer_list<const Reach*> reaches,
                                            const std::function<bool(Place, Place)>& is_wanted) {
  const Reach& named = **reaches.begin();
  const auto find_among = [&](Place first, Place last) -> std::optional<Pair> {
    const std::vector<Place> receivers = sample(reaches, &Reach::receivers_, first, last);
    for (const Place from : sample(reaches, &Reach::senders_, first, last)) {
      for (const Place to : receivers) {
        if (from != to && is_wanted(from, to)) return {{named.names_[from], named.names_[to]}};
      }
    }
    return std::nullopt;
  };
  const std::optional<Pair> racks = find_among(0, named.shape_.leaves);
  if (racks || named.shape_.planes == 1) return racks;
  return find_among(named.shape_.leaves, named.names_.size());
}

}  // namespace weft
