#include "core/control/renumbering.h"

#include <algorithm>
#include <array>

#include "core/topology/switches_in_use.h"

namespace weft {
namespace {

// The number that `there` gives to the node which `here` calls `node`, or none.
NodeId namesake_of(NodeId node, const Topology& here, const Topology& there) {
  if (there.has_same_node(here, node)) return node;
  for (const NodeId other : node.is_host() ? there.hosts() : there.switches()) {
    if (other.is_spine() != node.is_spine()) continue;
    if (there.label_of(other).key() == here.label_of(node).key()) return other;
  }
  return {};
}

// A new name under the number of one that has gone may be the same switch, renamed.
NodeId same_node(NodeId node, const Topology& before, const Topology& next) {
  const NodeId namesake = namesake_of(node, before, next);
  if (node.is_host()) return namesake;  // A renamed host keeps its key.
  return namesake.is_none() && namesake_of(node, next, before).is_none() ? node : namesake;
}

// The plane of `next` that has most of this one's switches, unless they have joined more from
// elsewhere. A plane without switches keeps its number: this node may not have been given it yet.
// If it has switches in use, only such count.
NodeId same_plane(NodeId plane, const Topology& before, const Topology& next, const Shape& shape) {
  std::array<int, Shape::kMostPlanes> own{};
  std::array<int, Shape::kMostPlanes> others{};
  bool had_switches = false;
  const auto is_in_plane = [&](NodeId node) { return shape.plane_of(node) == plane.index(); };
  const std::set<NodeId> in_use = switches_in_use(before);
  const bool is_plane_in_use = std::ranges::any_of(in_use, is_in_plane);
  for (const NodeId node : before.switches()) {
    if (is_plane_in_use && !in_use.contains(node)) continue;
    const bool is_own = is_in_plane(node);
    had_switches |= is_own;
    const NodeId same = same_node(node, before, next);
    if (next.contains(same)) ++(is_own ? own : others)[shape.plane_of(same)];
  }
  if (!had_switches) return plane;
  const auto best = static_cast<int>(std::ranges::max_element(own) - own.begin());
  return own[best] > 0 && own[best] >= others[best] ? NodeId::plane(best) : NodeId();
}

}  // namespace

std::optional<Drain> same_drain(Drain drain, const Topology& before, const Topology& next,
                                const Shape& shape) {
  const auto [from, to] = drain;
  if (from.is_plane()) {
    const NodeId plane = same_plane(from, before, next, shape);
    return plane.is_none() ? std::nullopt : std::optional(Drain{plane, to});
  }
  const Drain moved{same_node(from, before, next), to.is_none() ? to : same_node(to, before, next)};
  const bool exists =
      to.is_none() ? next.contains(moved.from) : next.has_cable(moved.from, moved.to);
  return exists ? std::optional(moved) : std::nullopt;
}

}  // namespace weft
