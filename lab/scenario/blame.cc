#include "lab/scenario/blame.h"

#include <algorithm>
#include <map>
#include <set>

namespace weft {
namespace {

// When the next fault on one of `directions` begins. Later verdicts are credited to that fault.
Duration next_failure(const Scenario& scenario, const Fault& fault,
                      const std::set<Link>& directions) {
  Duration next = kForever;
  for (const Fault& other : scenario.faults) {
    if (other.at < fault.until || !other.fails_links()) continue;
    for (Link link : other.directions(scenario.settings.shape)) {
      if (directions.contains(link)) next = std::min(next, other.at);
    }
  }
  return next;
}

// Fewer ports than these that fail together may each have a fault of its own.
constexpr size_t kFewestHostsOfADeath = 2;
constexpr size_t kFewestHostsOfAStall = 3;

// The leaves and planes that are to blame for what their hosts have found of their ports.
struct CommonCauses {
  std::set<NodeId> dead;     // All ports were failed at once.
  std::set<NodeId> stalled;  // Most of a leaf's were, as when its machine is starved.
};

CommonCauses find_common_causes(const Shape& shape, std::vector<Verdict> verdicts) {
  std::ranges::stable_sort(verdicts, {}, &Verdict::time);
  struct Hosts {
    std::set<NodeId> failed;
    std::set<NodeId> unexplained;  // By a wrong MTU.
    std::set<NodeId> silent;
  };
  std::map<NodeId, Hosts> hosts_of;
  CommonCauses causes;
  for (const auto& [state, time] : verdicts) {
    const auto [host, leaf] = state.link;
    if (!host.is_host()) continue;
    const bool is_blackholed = state.condition == Condition::kBlackholed;
    const bool has_wrong_mtu = is_blackholed && state.spares_small_packets;
    for (const NodeId node : {leaf, NodeId::plane(shape.plane_of(leaf))}) {
      auto& [failed, unexplained, silent] = hosts_of[node];
      for (std::set<NodeId>* hosts : {&failed, &unexplained, &silent}) hosts->erase(host);
      if (!state.failed()) continue;
      failed.insert(host);
      if (!has_wrong_mtu) unexplained.insert(host);
      if (!has_wrong_mtu && is_blackholed) silent.insert(host);
      const int all = shape.hosts_per_leaf * (node == leaf ? 1 : shape.leaves);
      if (std::ssize(failed) == all && silent.size() >= kFewestHostsOfADeath) {
        causes.dead.insert(node);
      }
      if (node == leaf && 2 * std::ssize(failed) > all &&
          unexplained.size() >= kFewestHostsOfAStall) {
        causes.stalled.insert(leaf);
      }
    }
  }
  return causes;
}

}  // namespace

std::optional<Duration> detection_time(const Scenario& scenario, const Fault& fault,
                                       const std::vector<Verdict>& verdicts) {
  const std::vector<Link> listed = fault.directions(scenario.settings.shape);
  const std::set<Link> directions(listed.begin(), listed.end());
  const Duration end = next_failure(scenario, fault, directions);
  std::map<Link, LinkState> held_before;
  std::optional<Duration> first;
  for (const auto& [state, time] : verdicts) {
    if (!directions.contains(state.link) || time >= end) continue;
    if (time < fault.at) {
      const auto [held, is_new] = held_before.emplace(state.link, state);
      if (state.supersedes(held->second)) held->second = state;
    } else if (state.failed()) {
      first = std::min(first.value_or(kForever), time);
    }
  }
  const auto had_failed = [&](Link link) {
    return held_before.contains(link) && held_before[link].failed();
  };
  if (!listed.empty() && std::all_of(listed.begin(), listed.end(), had_failed)) return fault.at;
  return first;
}

std::vector<std::string> blamed(const Shape& shape, const std::vector<Verdict>& verdicts) {
  std::set<Link> failed;
  for (const auto& [state, time] : verdicts) {
    if (state.failed()) failed.insert(state.link);
  }
  const CommonCauses causes = find_common_causes(shape, verdicts);
  std::vector<std::string> names;
  const auto blame_if_dead = [&](NodeId node) {
    if (!causes.dead.contains(node)) return;
    size_t explained = 0;
    for (const Link link : shape.links_at(node)) explained += failed.erase(link);
    if (explained > 0) names.push_back(node.name());  // Unless its plane has been named.
  };
  if (shape.planes > 1) {
    for (int plane = 0; plane < shape.planes; ++plane) blame_if_dead(NodeId::plane(plane));
    for (int leaf = 0; leaf < shape.all_leaves(); ++leaf) blame_if_dead(NodeId::leaf(leaf));
  }
  for (const NodeId leaf : causes.stalled) {
    const auto is_its_cable = [leaf](Link link) {
      return link.touches_host() && (link.from == leaf || link.to == leaf);
    };
    if (std::erase_if(failed, is_its_cable) > 0) names.push_back(leaf.name());
  }
  for (int index = 0; index < shape.all_spines(); ++index) {
    const std::vector<Link> links = shape.links_at(NodeId::spine(index));
    if (!std::ranges::all_of(links, [&](Link link) { return failed.contains(link); })) continue;
    names.push_back(NodeId::spine(index).name());
    for (const Link link : links) failed.erase(link);
  }
  for (const Link link : failed) names.push_back(link.name());
  return names;
}

std::vector<std::string> named(const std::vector<Verdict>& verdicts) {
  std::set<std::string> names;
  for (const auto& [state, time] : verdicts) {
    if (state.is_marked()) names.insert(state.link.name());
  }
  return {names.begin(), names.end()};
}

}  // namespace weft
