#include "core/control/reach.h"

#include <algorithm>
#include <map>

namespace weft {

bool Obstacles::block(const Path& path) const {
  const std::vector<Link> crossed = path.links();
  return paths.contains(crossed) ||
         std::ranges::any_of(crossed, [this](Link link) { return links.contains(link); });
}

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
  for (int leaf = 0; leaf < shape.all_leaves(); ++leaf) {
    add_hosts(plan, NodeId::leaf(leaf), obstacles);
    add_paths(plan, NodeId::leaf(leaf), obstacles);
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

void Reach::add_paths(const PathPlan& plan, NodeId leaf, const Obstacles& obstacles) {
  const int plane = shape_.plane_of(leaf);
  const int from = shape_.rack_under(leaf);
  std::vector<uint16_t> routes = plan.leaves[leaf.index()].routes;
  std::erase_if(routes, [&](uint16_t route) {
    return obstacles.links.contains({leaf, plan.routes[route].via.front()});
  });
  for (int to = 0; to < shape_.leaves; ++to) {
    const auto is_clear = [&](uint16_t index) {
      const PathPlan::Route& route = plan.routes[index];
      return route.reaches[to] &&
             !obstacles.block(PathPlan::path_by(route, leaf.index(), shape_.leaf_at(plane, to)));
    };
    if (to == from || std::ranges::any_of(routes, is_clear)) between_[from][to] |= 1 << plane;
  }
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
