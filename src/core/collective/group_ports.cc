#include "core/collective/group_ports.h"

#include <algorithm>
#include <bit>

namespace weft {
namespace {

// A loss costs its repeat, and half as much again while what is gated behind it waits.
constexpr double kCostOfALoss = 1.5;

}  // namespace

GroupPorts::GroupPorts(const Roster& roster, const Shape& shape, HostId self,
                       std::span<const LinkState> links, std::span<const PlaneView> planes)
    : roster_(roster),
      shape_(shape),
      self_(self),
      sound_{std::vector<double>(shape.planes, 1), (1U << shape.planes) - 1} {
  if (planes.size() > 1 && planes.front().paths->map) {
    planes_ = planes;
    note_cabling();
  }
  for (const LinkState& state : links) {
    if (state.link.host_end() == NodeId::host(self)) note_port(state);
  }
  // A host's news of a plane that it has lost may be stale, so it leaves that to those who know.
  const unsigned known = place_of(self).second;
  for (const LinkState& state : links) {
    if (state.link.host_end() == NodeId::host(self)) continue;
    const unsigned plane = 1U << shape.plane_of(state.link);
    const bool is_dead = state.condition == Condition::kBlackholed;
    if ((known & plane) == 0) {
      if (is_dead && state.link.touches_host()) lost_with_others_ |= plane;
    } else if (state.link.touches_host()) {
      note_port(state);
    } else if (is_dead && shape.planes > 1 && roster.by_leaf().size() > 1) {
      note_dead_uplink(state.link);
    }
  }
  lost_with_others_ &= sound_.lit & ~known;

  // No plan helps a host that is cut off.
  std::erase_if(unwell_, [](const auto& each) { return each.second.lit == 0; });
}

void GroupPorts::note_cabling() {
  Bitmap in_any = planes_.front().paths->map->hosts;
  for (const PlaneView& plane : planes_) in_any |= plane.paths->map->hosts;
  for (size_t plane = 0; plane < planes_.size(); ++plane) {
    if (planes_[plane].paths->map->hosts.none()) sound_.lit &= ~(1U << plane);
    if (planes_[plane].is_out) lost_with_others_ |= 1U << plane;
  }
  for (size_t plane = 0; plane < planes_.size(); ++plane) {
    if ((sound_.lit >> plane & 1) == 0) continue;
    for_each_bit(in_any - planes_[plane].paths->map->hosts, [&](size_t host) {
      if (Ports* ports = ports_of(static_cast<HostId>(host))) ports->lit &= ~(1U << plane);
    });
  }
}

void GroupPorts::note_drains() {
  for (size_t plane = 0; plane < planes_.size(); ++plane) {
    for (const Link link : planes_[plane].paths->drained) {
      if (!link.touches_host()) continue;
      if (Ports* ports = ports_of(link.host_end().index())) ports->drained |= 1U << plane;
    }
  }
}

void GroupPorts::note_port(const LinkState& state) {
  if (state.condition == Condition::kHealthy) return;
  Ports* ports = ports_of(state.link.host_end().index());
  if (ports == nullptr) return;
  const int plane = shape_.plane_of(state.link);
  const double loss = state.loss_in_ten_thousand / 1e4;
  const double share = state.rate_in_percent / 100.0 * (1 - kCostOfALoss * loss);
  ports->shares[plane] = std::clamp(share, 0.01, ports->shares[plane]);
  if (state.failed()) ports->failed |= 1U << plane;
  if (state.condition == Condition::kBlackholed) ports->lit &= ~(1U << plane);
}

void GroupPorts::note_dead_uplink(Link link) {
  const auto [leaf, spine] = link.from.is_leaf() ? link : link.reversed();
  const auto [entry, is_new] = live_spines_.try_emplace(leaf.index());
  Bitmap& live = entry->second;
  if (is_new) live = cabled_spines(leaf.index());
  live.reset(spine.index() % shape_.spines);
  if (2 * live.count() <= live.size()) thin_leaves_.insert(leaf.index());
}

GroupPorts::Ports* GroupPorts::ports_of(HostId host) {
  if (roster_.member_at(host) == Roster::kNoMember) return nullptr;
  return &unwell_.try_emplace(host, sound_).first->second;
}

GroupPorts::Place GroupPorts::place_of(HostId host) const {
  const auto found = unwell_.find(host);
  return {shape_.rack_of(host), found == unwell_.end() ? sound_.lit : found->second.lit};
}

Bitmap GroupPorts::cabled_spines(LeafId leaf) const {
  const int plane = shape_.plane_of(NodeId::leaf(leaf));
  Bitmap spines(shape_.spines);
  for (int spine = 0; spine < shape_.spines; ++spine) {
    spines[spine] = planes_.empty() ||
                    planes_[plane].paths->has_link(Link::up(leaf, shape_.spine_at(plane, spine)));
  }
  return spines;
}

Bitmap GroupPorts::live_spines(LeafId leaf) const {
  const auto found = live_spines_.find(leaf);
  return found == live_spines_.end() ? cabled_spines(leaf) : found->second;
}

unsigned GroupPorts::planes_cut_at(int rack) const {
  unsigned planes = 0;
  for (int plane = 0; plane < shape_.planes && !thin_leaves_.empty(); ++plane) {
    const LeafId leaf = shape_.leaf_at(plane, rack);
    if (thin_leaves_.contains(leaf) && live_spines_.at(leaf).none()) planes |= 1U << plane;
  }
  return planes;
}

double GroupPorts::rate_of(HostId host) const {
  const auto found = unwell_.find(host);
  const Ports& ports = found == unwell_.end() ? sound_ : found->second;
  // Each kind of port is used only if there is no better.
  unsigned used = ports.lit;
  for (const unsigned worse : {planes_cut_at(shape_.rack_of(host)), ports.failed, ports.drained}) {
    if ((used & ~worse) != 0) used &= ~worse;
  }
  double rate = 0;
  for (int plane = 0; plane < shape_.planes; ++plane) {
    rate += (used >> plane & 1) * ports.shares[plane];
  }
  if (host != self_ || found == unwell_.end() || lost_with_others_ == sound_.lit) return rate;
  // All may have lost those planes. If not, a host that still has them names this one as slow.
  return rate * std::popcount(sound_.lit) / std::popcount(sound_.lit & ~lost_with_others_);
}

bool GroupPorts::are_joined(Place one, Place other) const {
  for (int plane = 0; plane < shape_.planes; ++plane) {
    if (((one.second & other.second) >> plane & 1) == 0) continue;
    const LeafId from = shape_.leaf_at(plane, one.first);
    const LeafId to = shape_.leaf_at(plane, other.first);
    if (from == to || (!thin_leaves_.contains(from) && !thin_leaves_.contains(to))) return true;
    if (live_spines(from).intersects(live_spines(to))) return true;
  }
  return false;
}

std::set<HostId> GroupPorts::hosts_apart() const {
  std::set<int> thin_racks;
  for (const LeafId leaf : thin_leaves_) thin_racks.insert(shape_.rack_under(NodeId::leaf(leaf)));
  std::set<Place> places;
  for (const HostId host : roster_.hosts()) places.insert(place_of(host));
  std::set<Place> parted;
  for (const Place& one : places) {
    if (one.second == sound_.lit && !thin_racks.contains(one.first)) continue;
    for (const Place& other : places) {
      if (!are_joined(one, other)) parted.insert({one, other});
    }
  }
  std::set<HostId> hosts;
  if (parted.empty()) return hosts;
  for (const HostId host : roster_.hosts()) {
    if (parted.contains(place_of(host))) hosts.insert(host);
  }
  return hosts;
}

}  // namespace weft
