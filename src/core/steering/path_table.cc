#include "core/steering/path_table.h"

#include <utility>

namespace weft {

PathTable::PathTable(const Settings& settings, const Timing& timing, HostId self,
                     const LinkTable& links, Random& random, int plane, int lane)
    : settings_(settings),
      timing_(timing),
      self_(self),
      plane_(plane),
      lane_(lane),
      links_(links),
      random_(random),
      paths_(PathSet::blank(settings.shape)),
      policy_(make_policy({settings, timing, self, random})),
      groups_(place_of(settings.shape.hosts(), settings.shape.all_leaves())) {}

void PathTable::install(PathSet paths) {
  WEFT_CHECK(std::ssize(paths.to_leaf) == settings_.shape.all_leaves() && paths.plane == plane_);
  last_copied_.reset();
  if (copy_to_lanes_) {
    copy_to_lanes_([&](PathTable& table) {
      table.install(paths);
      // To make a group is to read the link table, which a lane's own thread must never do. Hashed
      // paths have no links to look up.
      if (settings_.shape.is_hashed()) return;
      for (size_t leaf = 0; leaf < groups_.size(); ++leaf) table.to_leaf(static_cast<LeafId>(leaf));
    });
  }
  std::swap(paths_, paths);
  own_leaf_ = is_cabled(self_) ? paths_.leaf_of[self_] : settings_.shape.leaf_of(self_, plane_);
  std::erase_if(host_cables_, [this](const auto& each) { return !paths_.has_link(each.first); });
  ++revision_;
  has_path_set_ = true;
  const Bitmap relisted = paths_.to_leaf.changes_since(paths.to_leaf).leaves;
  const PathChanges changes = paths_.changes_since(paths, self_);
  for_each_bit(changes.leaves, [&](size_t leaf) {
    if (!groups_[leaf]) return;
    // A new version with the same paths must not undo the swaps that this host has learnt.
    if (relisted[leaf]) {
      const std::vector<Path> list = paths_.to_leaf.list(leaf);
      const auto held = [&](PathId id) { return groups_[leaf]->path(id); };
      if (!std::ranges::equal(groups_[leaf]->ids(), list, {}, held)) groups_[leaf]->set_paths(list);
    }
    groups_[leaf]->review(links_, paths_.drained, &changes);
  });
  forget_explained_silences();
}

std::unique_ptr<PathGroup> PathTable::make_group(LeafId leaf, uint64_t phase) const {
  auto group = std::make_unique<PathGroup>(settings_, timing_, policy_->chooser_for(leaf), phase);
  group->set_paths(paths_.to_leaf.list(leaf));
  group->review(links_, paths_.drained);
  return group;
}

PathGroup& PathTable::group_at(size_t place, LeafId leaf) {
  if (!groups_[place]) groups_[place] = make_group(leaf, random_.next());
  return *groups_[place];
}

PathGroup* PathTable::to_host(HostId destination) {
  const LeafId leaf = paths_.leaf_of[destination];
  if (leaf == kNoLeaf) return &to_leaf(own_leaf_);  // That group has no paths.
  return leaf == own_leaf_ ? nullptr : &group_at(place_of(destination, leaf), leaf);
}

void PathTable::address(Packet& packet, HostId destination, PathId path) const {
  packet.source = NodeId::host(self_);
  packet.destination = NodeId::host(destination);
  packet.protocol = paths_.protocol;
  packet.path = path == kNoPath ? path_within_rack(plane_) : path;
  packet.segments = {};
  const LeafId leaf = paths_.leaf_of[destination];
  if (leaf == own_leaf_ && is_cabled(self_)) {
    packet.segments = {{own_leaf(), packet.destination}};
  } else if (leaf != kNoLeaf) {
    const PathGroup* const group = groups_[place_of(destination, leaf)].get();
    if (group != nullptr && group->contains(path)) {
      packet.segments = group->segments_to(destination, path);
    }
  }
}

void PathTable::address_control(Packet& packet, HostId destination) {
  const LeafId leaf = paths_.leaf_of[destination];
  const bool has_choice = leaf != kNoLeaf && paths_.to_leaf.reaches(leaf);
  address(packet, destination, has_choice ? to_host(destination)->choose_for_control() : kNoPath);
}

void PathTable::follow(std::span<const LinkState> changes) {
  last_copied_.reset();
  if (copy_to_lanes_) copy_to_lanes_([&](PathTable& table) { table.follow(changes); });
  ++revision_;
  std::vector<bool> touched(groups_.size());
  for (const LinkState& state : changes) {
    if (state.link.touches_host()) {
      host_cables_[state.link] = state;
      continue;
    }
    if (overflows(state)) learn_of_overflow(state.link);
    // A link's state says whether its reverse is in doubt.
    for (const Link link : {state.link, state.link.reversed()}) {
      if (link.to.is_leaf()) touched[link.to.index()] = true;
      if (link.from == NodeId::leaf(own_leaf_)) touched.assign(touched.size(), true);
    }
  }
  for (size_t leaf = 0; leaf < groups_.size(); ++leaf) {
    if (touched[leaf] && groups_[leaf]) groups_[leaf]->review(links_, paths_.drained);
  }
  forget_explained_silences();
}

void PathTable::note_missing_scout(HostId peer, bool is_repeat, Instant now) {
  if (grade(peer) <= Grade::kDrained) silent_hosts_[peer].note_scout(is_repeat, now);
}

Silence* PathTable::find_silence(HostId peer, PathId path) {
  if (path != kNoPath) {
    PathGroup* const paths = to_host(peer);
    return paths != nullptr ? paths->find_silence(path) : nullptr;
  }
  const auto found = silent_hosts_.find(peer);
  return found != silent_hosts_.end() ? &found->second : nullptr;
}

void PathTable::end_silence(HostId peer, PathId path) {
  if (path == kNoPath) {
    silent_hosts_.erase(peer);
  } else if (PathGroup* const paths = to_host(peer)) {
    paths->end_silence(path);
  }
}

// This also makes the group of each host that is left.
void PathTable::forget_explained_silences() {
  std::erase_if(silent_hosts_, [this](auto& each) { return grade(each.first) > Grade::kDrained; });
}

void PathTable::learn_of_overflow(Link link) {
  if (link.to.is_leaf()) return to_leaf(link.to.index()).learn_of_overflow(link);
  if (link.from != own_leaf()) return;
  for (const auto& group : groups_) {
    if (group) group->learn_of_overflow(link);
  }
}

void PathTable::set_silent(bool is_silent) {
  if (std::exchange(is_silent_, is_silent) == is_silent) return;
  if (copy_to_lanes_) copy_to_lanes_([&](PathTable& table) { table.set_silent(is_silent); });
  ++revision_;
}

void PathTable::learn(FabricLoads&& loads) {
  last_copied_.reset();
  if (copy_to_lanes_) copy_to_lanes_([&](PathTable& table) { table.learn(FabricLoads(loads)); });
  policy_->learn(std::move(loads));
}

void PathTable::prove(HostId peer, uint32_t check, std::span<const PathId> paths,
                      std::optional<int> lane) {
  // The same answer comes by every path, and each change waits for a turn of every busy lane.
  if (copy_to_lanes_ && lane != lane_) {
    const Proof proof{peer, check, {paths.begin(), paths.end()}, lane};
    if (std::exchange(last_copied_, proof) != proof) {
      copy_to_lanes_([&](PathTable& table) { table.prove(peer, check, paths, lane); });
    }
  }
  if (lane.value_or(lane_) == lane_) to_host(peer)->prove(check, paths);
}

Grade PathTable::grade_over(Link cable) const {
  const auto known = host_cables_.find(cable);
  return grade_of(known == host_cables_.end() ? Condition::kHealthy : known->second.condition,
                  std::ranges::binary_search(paths_.drained, cable));
}

Grade PathTable::grade(HostId destination) {
  if (!is_cabled(self_) || !is_cabled(destination)) return Grade::kNone;
  const PathGroup* group = to_host(destination);
  return std::max({grade_over(cable_of(self_)), group != nullptr ? group->grade() : Grade::kSound,
                   grade_over(cable_of(destination).reversed())});
}

double PathTable::cable_share(HostId host) const {
  const auto known = host_cables_.find(cable_of(host).reversed());
  return known == host_cables_.end() ? 1 : std::max<int>(known->second.rate_in_percent, 1) / 100.0;
}

std::vector<PathReport> PathTable::report(LeafId leaf) const {
  if (leaf == own_leaf_ || leaf >= groups_.size() || settings_.shape.is_hashed()) return {};
  return groups_[leaf] ? groups_[leaf]->report() : make_group(leaf, 0)->report();
}

std::vector<TroubledPeer> PathTable::troubled_peers(Instant now) const {
  std::vector<TroubledPeer> troubled;
  for (int host = 0; host < settings_.shape.hosts(); ++host) {
    const auto peer = static_cast<HostId>(host);
    const PathGroup* const group = groups_[place_of(peer, kNoLeaf)].get();
    if (group == nullptr) continue;
    if (const auto trouble = group->report_trouble(peer, now)) troubled.push_back(*trouble);
  }
  return troubled;
}

std::vector<TroubledPath> PathTable::troubled_paths() const {
  std::vector<TroubledPath> troubled;
  for (const std::unique_ptr<PathGroup>& group : groups_) {
    if (group) group->list_troubled(troubled);
  }
  for (const auto& [peer, silence] : silent_hosts_) {
    if (!silence.is_proved(timing_)) continue;
    const LeafId leaf = paths_.leaf_of[peer];
    troubled.push_back({.silence = silence, .to_host = peer});
    troubled.back().path =
        leaf == own_leaf_ ? Path{.switches = {own_leaf()}} : groups_[leaf]->first_path();
  }
  return troubled;
}

}  // namespace weft
