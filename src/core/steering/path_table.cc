#include "core/steering/path_table.h"

namespace weft {

PathTable::PathTable(const Settings& settings, const Timing& timing, HostId self,
                     const LinkTable& links, Random& random)
    : settings_(settings),
      self_(self),
      own_leaf_(settings.shape.leaf_of(self)),
      links_(links),
      random_(random),
      policy_(make_policy({settings, timing, self, random})),
      groups_(settings.shape.leaves) {}

void PathTable::install(PathSet paths) {
  paths.spines_to.resize(settings_.shape.leaves);
  paths_.spines_to.resize(settings_.shape.leaves);
  std::swap(paths_, paths);
  has_path_set_ = true;
  for (size_t leaf = 0; leaf < groups_.size(); ++leaf) {
    if (!groups_[leaf]) continue;
    // A new version that only adds a member must not undo the swaps that this host has learnt.
    if (paths.spines_to[leaf] != paths_.spines_to[leaf]) {
      groups_[leaf]->set_order(paths_.spines_to[leaf]);
    }
    groups_[leaf]->review(links_, paths_.drained);
  }
}

std::unique_ptr<PathGroup> PathTable::make_group(LeafId leaf, uint64_t phase) const {
  auto group =
      std::make_unique<PathGroup>(settings_, own_leaf_, leaf, policy_->chooser_for(leaf), phase);
  group->set_order(has_path_set_ ? paths_.spines_to[leaf] : std::vector<SpineId>());
  group->review(links_, paths_.drained);
  return group;
}

PathGroup& PathTable::to_leaf(LeafId leaf) {
  if (!groups_[leaf]) groups_[leaf] = make_group(leaf, random_.next());
  return *groups_[leaf];
}

PathGroup* PathTable::to_host(HostId destination) {
  const LeafId leaf = settings_.shape.leaf_of(destination);
  return leaf == own_leaf_ ? nullptr : &to_leaf(leaf);
}

void PathTable::address(Packet& packet, HostId destination, SpineId spine) const {
  packet.source = NodeId::host(self_);
  packet.destination = NodeId::host(destination);
  packet.spine = spine;
  const NodeId leaf = NodeId::leaf(own_leaf_);
  if (spine == kNoSpine) {
    packet.segments = {{leaf, packet.destination}};
  } else {
    const NodeId far_leaf = NodeId::leaf(settings_.shape.leaf_of(destination));
    packet.segments = {{leaf, NodeId::spine(spine), far_leaf, packet.destination}};
  }
}

void PathTable::address_control(Packet& packet, HostId destination) {
  PathGroup* paths = to_host(destination);
  address(packet, destination, paths != nullptr ? paths->choose_for_control() : kNoSpine);
}

void PathTable::follow(std::span<const LinkState> changes) {
  std::vector<bool> touched(groups_.size());
  for (const LinkState& state : changes) {
    if (state.link.touches_host()) continue;
    if (state.link.to.is_leaf()) touched[state.link.to.index()] = true;
    if (state.link.from == NodeId::leaf(own_leaf_)) touched.assign(touched.size(), true);
  }
  for (size_t leaf = 0; leaf < groups_.size(); ++leaf) {
    if (touched[leaf] && groups_[leaf]) groups_[leaf]->review(links_, paths_.drained);
  }
}

std::vector<PathReport> PathTable::report(LeafId leaf) const {
  if (leaf == own_leaf_ || leaf >= groups_.size()) return {};
  return groups_[leaf] ? groups_[leaf]->report() : make_group(leaf, 0)->report();
}

}  // namespace weft
