#include "core/control/reach.h"

#include <algorithm>
#include <map>

namespace weft {
namespace {

// For each route, the racks that it still reaches from its first switch.
std::vector<Bitmap> open_ends(const PathPlan& plan, const Shape& shape,
                              const std::set<Link>& shut) {
  std::vector<Bitmap> ends;
  for (const PathPlan::Route& route : plan.routes) {
    Bitmap& racks = ends.emplace_back(route.reaches);
    const auto is_shut = [&](NodeId from, NodeId to) { return shut.contains({from, to}); };
    if (std::ranges::adjacent_find(route.via, is_shut) != route.via.end()) racks.reset();
    for (auto link = shut.lower_bound({route.via.back(), {}});
         link != shut.end() && link->from == route.via.back(); ++link) {
      if (shape.contains(*link)) racks.reset(shape.rack_under(link->to));
    }
  }
  return ends;
}

}  // namespace

Obstacles Obstacles::with(const std::vector<Link>& more) const {
  Obstacles all = *this;
  all.links.insert(more.begin(), more.end());
  return all;
}

Reach::Reach(const PathPlan& plan, const Shape& shape, const Obstacles& obstacles)
    : shape_(shape),
      rack_names_(shape.leaves),
      between_(shape.leaves, std::vector<Planes>(shape.leaves)),
      senders_(shape.hosts()),
      receivers_(shape.hosts()) {
  const std::vector<Bitmap> ends = open_ends(plan, shape, obstacles.links);
  for (int leaf = 0; leaf < shape.all_leaves(); ++leaf) {
    add_hosts(plan, NodeId::leaf(leaf), obstacles);
    add_paths(plan, ends, NodeId::leaf(leaf), obstacles);
  }
}

void Reach::add_hosts(const PathPlan& plan, NodeId leaf, const Obstacles& obstacles) {
  const int rack = shape_.rack_under(leaf);
  const auto add = [&](End& end, Link link) {
    end.rack = rack;
    if (!obstacles.links.contains(link)) end.planes |= 1 << shape_.plane_of(leaf);
  };
  for (const HostId index : plan.leaves[leaf.index()].hosts) {
    const NodeId host = NodeId::host(index);
    add(senders_[index], {host, leaf});
    add(receivers_[index], {leaf, host});
    if (rack_names_[rack].is_none()) rack_names_[rack] = shape_.planes == 1 ? leaf : host;
  }
}

void Reach::add_paths(const PathPlan& plan, const std::vector<Bitmap>& ends, NodeId leaf,
                      const Obstacles& obstacles) {
  const int from = shape_.rack_under(leaf);
  Bitmap reached(shape_.leaves);
  reached.set(from);
  const auto first_shut = obstacles.paths.lower_bound({Link{leaf, {}}});
  Bitmap racks;
  for (const uint16_t index : plan.leaves[leaf.index()].routes) {
    const PathPlan::Route& route = plan.routes[index];
    if (obstacles.links.contains({leaf, route.via.front()})) continue;
    racks = ends[index];
    for (auto path = first_shut; path != obstacles.paths.end() && path->front().from == leaf;
         ++path) {
      const NodeId far = path->back().to;
      if (shape_.contains(path->back()) &&
          route.between(leaf.index(), far.index()).links() == *path) {
        racks.reset(shape_.rack_under(far));
      }
    }
    reached |= racks;
  }
  const int plane = shape_.plane_of(leaf);
  for_each_bit(reached, [&](size_t to) { between_[from][to] |= 1 << plane; });
}

bool Reach::has_hosts(int from, int to) const {
  return !rack_names_[from].is_none() && !rack_names_[to].is_none();
}

bool Reach::joins(End from, End to) const {
  return (from.planes & between_[from.rack][to.rack] & to.planes) != 0;
}

template <typename Predicate>
std::optional<Reach::Pair> Reach::find_racks(const Predicate& is_wanted) const {
  for (int from = 0; from < shape_.leaves; ++from) {
    for (int to = 0; to < shape_.leaves; ++to) {
      if (has_hosts(from, to) && is_wanted(from, to)) return {{rack_names_[from], rack_names_[to]}};
    }
  }
  return std::nullopt;
}

// Racks are judged without their hosts' cables too, which may be mended while a drain lasts.
std::optional<Reach::Pair> Reach::find_cut(const Reach& next) const {
  const std::optional<Pair> racks = next.find_racks(
      [&](int from, int to) { return between_[from][to] != 0 && next.between_[from][to] == 0; });
  return racks || shape_.planes == 1 ? racks : find_hosts_cut(next);
}

std::optional<Reach::Pair> Reach::find_hosts_cut(const Reach& next) const {
  // Most hosts of a rack are alike. Two of each sort are enough to make every sort of pair.
  const auto sample = [](const std::vector<End>& before, const std::vector<End>& after) {
    std::map<std::pair<End, End>, int> seen;
    std::vector<HostId> hosts;
    for (size_t host = 0; host < before.size(); ++host) {
      if (before[host].rack < 0 || after[host].rack < 0) continue;
      if (++seen[{before[host], after[host]}] <= 2) hosts.push_back(static_cast<HostId>(host));
    }
    return hosts;
  };
  const std::vector<HostId> receivers = sample(receivers_, next.receivers_);
  for (const HostId from : sample(senders_, next.senders_)) {
    for (const HostId to : receivers) {
      if (from != to && joins(senders_[from], receivers_[to]) &&
          !next.joins(next.senders_[from], next.receivers_[to])) {
        return {{NodeId::host(from), NodeId::host(to)}};
      }
    }
  }
  return std::nullopt;
}

std::optional<Reach::Pair> Reach::find_new_cut(const Reach& before, const Reach& obstructed) const {
  return find_racks([&](int from, int to) {
    const bool is_new = !before.has_hosts(from, to) || before.between_[from][to] == 0;
    return is_new && between_[from][to] != 0 && obstructed.between_[from][to] == 0;
  });
}

}  // namespace weft
