#include "cabling/planes.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <set>

namespace weft::cabling {
namespace {

// Of nodes, which are joined by the cables between leaves and nodes of one role.
boost::disjoint_sets_with_storage<> joined_by(const Drawing& drawing, Role role) {
  boost::disjoint_sets_with_storage<> parts(drawing.nodes.size());
  for (const auto& [leaf, far, line] : drawing.cables) {
    if (drawing.nodes[far.node].role == role) parts.union_set<size_t>(leaf.node, far.node);
  }
  return parts;
}

void group_switches(Drawing& drawing) {
  auto planes = joined_by(drawing, Role::kSpine);
  auto racks = joined_by(drawing, Role::kHost);
  std::map<size_t, int> numbers;
  for (const auto& [leaf, far, line] : drawing.cables) {
    if (drawing.nodes[far.node].role != Role::kHost) continue;
    drawing.nodes[leaf.node].rack = racks.find_set<size_t>(leaf.node);
    numbers.try_emplace(planes.find_set<size_t>(leaf.node), numbers.size());
  }
  drawing.planes = static_cast<int>(numbers.size());
  for (size_t index = 0; index < drawing.nodes.size(); ++index) {
    if (drawing.nodes[index].role == Role::kHost) continue;
    drawing.nodes[index].plane =
        numbers.try_emplace(planes.find_set(index), numbers.size()).first->second;
  }
}

void check_racks(const Drawing& drawing, Mistakes& mistakes) {
  std::map<std::pair<int, int>, int> lines;   // By host and plane.
  std::map<std::pair<int, int>, int> leaves;  // By rack and plane.
  for (const auto& [leaf, far, line] : drawing.cables) {
    if (drawing.nodes[far.node].role != Role::kHost) continue;
    const auto [first, is_new] =
        lines.try_emplace({far.node, drawing.nodes[leaf.node].plane}, line);
    if (is_new) continue;
    mistakes.add(line, fmt::format("{} already has a cable, on line {}, and a host can use only "
                                   "one into each plane. No cable may join two planes",
                                   drawing.nodes[far.node].name, first->second));
  }
  if (!mistakes.status()) return;
  for (int index = 0; index < std::ssize(drawing.nodes); ++index) {
    const Drawing::Node& leaf = drawing.nodes[index];
    if (!leaf.rack) continue;
    const auto [first, is_new] = leaves.try_emplace({*leaf.rack, leaf.plane}, index);
    if (is_new) continue;
    mistakes.add(leaf.line, fmt::format("hosts of {} and of {} share a leaf in another plane; "
                                        "hosts that share one leaf must share them all",
                                        leaf.name, drawing.nodes[first->second].name));
  }
}

void note_apart(const Drawing::Node& leaf, const Drawing::Node& other, Mistakes& mistakes) {
  mistakes.add(
      leaf.line,
      fmt::format("{} and {} have no spine in common, so their hosts cannot reach each other",
                  leaf.name, other.name));
}

// Calls `note` for each key whose set has nothing in common with that of an earlier key.
template <typename Note>
void find_disjoint(const std::map<int, std::set<int>>& sets, const Note& note) {
  std::map<std::set<int>, int> earlier;
  for (const auto& entry : sets) {
    const std::set<int>& set = entry.second;
    const auto apart = std::ranges::find_if(earlier, [&](const auto& other) {
      return std::ranges::find_first_of(set, other.first) == set.end();
    });
    if (apart != earlier.end()) note(entry.first, apart->second);
    earlier.try_emplace(set, entry.first);
  }
}

void check_hosts_are_joined(const Drawing& drawing, Mistakes& mistakes) {
  const std::vector<Drawing::Node>& nodes = drawing.nodes;
  std::vector<std::map<int, std::set<int>>> spines_of(drawing.planes);  // By plane, and leaf.
  std::map<int, std::set<int>> planes_of;                               // By host.
  for (const auto& [leaf, far, line] : drawing.cables) {
    if (!nodes[leaf.node].rack) continue;
    std::set<int>& spines = spines_of[nodes[leaf.node].plane][leaf.node];
    if (nodes[far.node].role == Role::kSpine) spines.insert(far.node);
    if (nodes[far.node].role == Role::kHost) planes_of[far.node].insert(nodes[leaf.node].plane);
  }
  for (const auto& plane : spines_of) {
    find_disjoint(plane,
                  [&](int one, int other) { note_apart(nodes[one], nodes[other], mistakes); });
  }
  find_disjoint(planes_of, [&](int one, int other) {
    if (planes_of[one].size() == 1 && planes_of[other].size() == 1) {
      return note_apart(nodes[nodes[one].leaf], nodes[nodes[other].leaf], mistakes);
    }
    mistakes.add(nodes[one].line,
                 fmt::format("{} and {} have no plane in common, so they cannot reach each other",
                             nodes[one].name, nodes[other].name));
  });
}

}  // namespace

void find_planes(Drawing& drawing, Mistakes& mistakes) {
  group_switches(drawing);
  check_racks(drawing, mistakes);
  if (mistakes.status()) check_hosts_are_joined(drawing, mistakes);
  if (mistakes.status() && drawing.planes > Shape::kMostPlanes) {
    mistakes.add(1, fmt::format("the plan has {} planes, and a host can use at most {}",
                                drawing.planes, Shape::kMostPlanes));
  }
}

}  // namespace weft::cabling
