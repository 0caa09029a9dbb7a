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

// The leaves on which most hosts, and at least this many, have found their cables failed at once.
// That is the leaf's doing, as when its machine is starved.
constexpr size_t kFewestHostsOfAStall = 3;
std::set<NodeId> stalled_leaves(const Shape& shape, std::vector<Verdict> verdicts) {
  const size_t enough = std::max<size_t>(kFewestHostsOfAStall, shape.hosts_per_leaf / 2 + 1);
  std::ranges::stable_sort(verdicts, {}, &Verdict::time);
  std::map<NodeId, std::set<NodeId>> cut_off;
  std::set<NodeId> stalled;
  for (const auto& [state, time] : verdicts) {
    const auto [host, leaf] = state.link;
    if (!host.is_host()) continue;
    cut_off[leaf].erase(host);
    if (state.failed()) cut_off[leaf].insert(host);
    if (cut_off[leaf].size() >= enough) stalled.insert(leaf);
  }
  return stalled;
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
  std::set<Link> dead;
  for (const auto& [state, time] : verdicts) {
    if (state.failed()) failed.insert(state.link);
    if (state.condition == Condition::kBlackholed) dead.insert(state.link);
  }
  std::vector<std::string> names;
  const auto blame_if_dead = [&](NodeId node) {
    const std::vector<Link> links = shape.links_at(node);
    const auto is_port = [](Link link) { return link.from.is_host(); };
    const auto lives = [&](Link link) { return is_port(link) && !failed.contains(link); };
    const auto is_dead = [&](Link link) { return is_port(link) && dead.contains(link); };
    if (std::ranges::any_of(links, lives) || std::ranges::count_if(links, is_dead) < 2) return;
    names.push_back(node.name());
    for (const Link link : links) failed.erase(link);
  };
  if (shape.planes > 1) {
    for (int plane = 0; plane < shape.planes; ++plane) blame_if_dead(NodeId::plane(plane));
    for (int leaf = 0; leaf < shape.all_leaves(); ++leaf) blame_if_dead(NodeId::leaf(leaf));
  }
  for (const NodeId leaf : stalled_leaves(shape, verdicts)) {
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
