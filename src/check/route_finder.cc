#include "check/route_finder.h"

#include <algorithm>
#include <functional>

namespace weft::check {
namespace {

// Enough that faults elsewhere are unlikely to spoil them all.
constexpr size_t kMostChoices = 4;

// Up to kMostChoices of those that are wanted, going round from `first`.
template <typename Predicate>
std::vector<NodeId> choose(const std::vector<NodeId>& nodes, NodeId first, Predicate is_wanted) {
  std::vector<NodeId> chosen;
  auto next = std::ranges::lower_bound(nodes, first);
  for (size_t left = nodes.size(); left > 0 && chosen.size() < kMostChoices; --left, ++next) {
    if (next == nodes.end()) next = nodes.begin();
    if (is_wanted(*next)) chosen.push_back(*next);
  }
  return chosen;
}

}  // namespace

NodeId RouteFinder::host_on(NodeId leaf, size_t turn, bool sends, NodeId other_than) const {
  const std::vector<NodeId> hosts = topology_.hosts_on(leaf);
  NodeId best;
  int fewest = INT32_MAX;
  for (size_t step = 0; step < hosts.size() && fewest > 0; ++step) {
    const NodeId host = hosts[(turn + step) % hosts.size()];
    if (host == other_than || !hosts_.contains(host)) continue;
    const Link needed = sends ? Link{host, leaf} : Link{leaf, host};
    // A loop needs the other direction too.
    const int doubts = int{kTraits.size() + 1} * evidence_.doubts_about(Step{needed}) +
                       evidence_.doubts_about(Step{needed.reversed()});
    if (doubts < fewest) std::tie(best, fewest) = std::pair(host, doubts);
  }
  return best;
}

std::vector<NodeId> RouteFinder::far_leaves(Link up) const {
  return choose(topology_.neighbours(up.to), up.from,
                [&](NodeId leaf) { return leaf != up.from && !host_on(leaf, 0, true).is_none(); });
}

std::vector<Route> RouteFinder::through_host_cable(Link up, bool is_reversed) const {
  const auto [host, leaf] = up;
  std::vector<Route> routes = {{host, leaf, host_on(leaf, host.index() + 1, is_reversed, host)},
                               {host, leaf, host}};
  const auto leads_on = [&](NodeId spine) {
    return spine.is_spine() &&
           evidence_.doubts_about(Step{is_reversed ? Link{spine, up.to} : Link{up.to, spine}}) == 0;
  };
  std::vector<NodeId> spines = choose(topology_.neighbours(leaf), {}, leads_on);
  if (spines.empty()) {
    spines = choose(topology_.neighbours(leaf), {}, std::mem_fn(&NodeId::is_spine));
  }
  for (const NodeId spine : spines) {
    for (const NodeId far : far_leaves({leaf, spine})) {
      routes.push_back({host, leaf, spine, far, host_on(far, host.index(), is_reversed)});
    }
  }
  return routes;
}

std::vector<Route> RouteFinder::through_uplink(Link up, bool is_reversed) const {
  const auto [leaf, spine] = up;
  const NodeId near = host_on(leaf, spine.index(), !is_reversed);
  std::vector<Route> routes;
  for (const NodeId far : far_leaves(up)) {
    const NodeId host = host_on(far, spine.index(), is_reversed);
    routes.push_back({near, leaf, spine, far, host});
    // From the far leaf and back to it, which needs no host on this one.
    const auto joins_both = [&](NodeId other) {
      return other.is_spine() && other != up.to && topology_.has_cable(other, far);
    };
    for (const NodeId other : choose(topology_.neighbours(leaf), spine, joins_both)) {
      routes.push_back({host, far, other, leaf, spine, far, host});
    }
  }
  routes.push_back({near, leaf, spine, leaf, near});
  return routes;
}

std::vector<Route> RouteFinder::routes_for(Step step, size_t most) const {
  const Link link = step.link;
  const bool is_reversed = link.to.is_host() || link.from.is_spine();
  const Link up = is_reversed ? link.reversed() : link;
  std::vector<Route> routes =
      up.from.is_host() ? through_host_cable(up, is_reversed) : through_uplink(up, is_reversed);
  std::multimap<int, Route> by_doubts;
  for (Route& route : routes) {
    if (is_reversed) std::ranges::reverse(route);
    if (!hosts_.contains(route.front()) || !hosts_.contains(route.back())) continue;
    if (std::ranges::count(steps_of(route), step) > 0) {
      by_doubts.emplace(evidence_.doubts_about(route), std::move(route));
    }
  }
  routes.clear();
  for (auto& [doubts, route] : by_doubts) {
    if (routes.size() < most) routes.push_back(std::move(route));
  }
  return routes;
}

}  // namespace weft::check
