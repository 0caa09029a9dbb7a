#include "core/health/fabric_map.h"

#include <fmt/format.h>

#include <algorithm>

namespace weft {
namespace {

constexpr size_t kMostLinksNamed = 4;

// Enough that faults elsewhere are unlikely to spoil them all.
constexpr size_t kMostDetours = 36;

// A probation lasts long enough to meet a cable's next flap. So many cables do not flap together,
// so a spine that has been out for the first time need wait only for the probes.
constexpr size_t kCablesOfADeadSpine = 8;
constexpr size_t kFewestOfADeadSpine = 3;  // In a fabric that has no more.
constexpr int kShorteningForASpine = 16;

}  // namespace

void FabricMap::install(const PathSet& paths) {
  paths_ = &paths;
  incomplete_leaves_.clear();
  for_each_bit(paths.map->hosts - paths.members, [&](size_t absent) {
    const auto [leaf, is_new] = incomplete_leaves_.try_emplace(paths.leaf_of[absent]);
    if (!is_new) return;
    std::ranges::copy_if(paths.hosts_on(leaf->first), std::back_inserter(leaf->second),
                         [&](HostId host) { return paths.members[host] || host == self_; });
  });
  // A host that has no cable into the plane knows nobody there.
  for (size_t rack = 0; rack < leaves() && !knows(self_); ++rack) {
    incomplete_leaves_[leaf_at(rack)].clear();
  }
  uplinks_ = paths.to_leaf.uplinks();
}

int64_t FabricMap::failed_uplinks() const {
  return std::ranges::count_if(uplinks_, [this](Link up) { return has_failed_either_way(up); });
}

bool FabricMap::is_own_leaf_cut_off() const {
  return !uplinks_.empty() &&
         std::ranges::all_of(uplinks_, [this](Link up) { return has_failed_either_way(up); });
}

HostId FabricMap::prober_of(Link link, int turn) const {
  const auto [leaf, other] = link.from.is_leaf() ? link : link.reversed();
  if (other.is_host()) return other.index();
  const std::span<const HostId> hosts = hosts_on(leaf.index());
  return hosts.empty() ? self_ : hosts[(other.index() + turn) % hosts.size()];
}

Duration FabricMap::probation(const LinkState& state, const Timing& timing, Instant start) const {
  const Duration usual = timing.probation(state);
  if (state.condition != Condition::kBlackholed || state.relapses > 0 ||
      state.spares_small_packets) {
    return usual;
  }
  const NodeId spine = state.link.to.is_leaf() ? state.link.from : state.link.to;
  size_t cables = 0;
  for (size_t rack = 0; rack < leaves(); ++rack) {
    cables += links_.was_failed_since({NodeId::leaf(leaf_at(rack)), spine}, start - usual);
  }
  const bool was_spine_out =
      cables >= std::clamp(leaves(), kFewestOfADeadSpine, kCablesOfADeadSpine);
  return was_spine_out ? usual / kShorteningForASpine : usual;
}

std::optional<Link> FabricMap::own_cable_of(Link link) const {
  for (const Link up : {link, link.reversed()}) {
    if (up == cable_of(self_) || std::ranges::binary_search(uplinks_, up)) return up;
  }
  return std::nullopt;
}

Loops FabricMap::loops_through(Link up) const {
  const NodeId leaf = NodeId::leaf(own_leaf());
  const SegmentList to_leaf{{leaf, self()}};
  if (up.touches_host()) return {{{{}, {}, {to_leaf}, {}}}};
  return {{{detours(up, true), detours(up, false), {{{leaf, up.to, leaf, self()}}}, {to_leaf}}}};
}

// Those over links that are believed to work come first. The others follow, as labels can be wrong.
// Neighbours in the list differ in both leaf and spine, so that one fault elsewhere spoils few.
std::vector<SegmentList> FabricMap::detours(Link up, bool goes_up) const {
  // Each leaf that this cable reaches and, once they are needed, the other paths to it.
  std::vector<std::pair<size_t, std::vector<Path>>> others;
  for_each_bit(paths_->to_leaf.with_choice_of(up), [&](size_t leaf) {
    others.push_back({leaf, {}});
  });
  std::vector<SegmentList> sound;
  std::vector<SegmentList> failed;
  const uint64_t first_leaf = random_.below(leaves());
  const uint64_t first_spine = random_.below(uplinks_.size());
  for (size_t round = 0; round < uplinks_.size(); ++round) {
    for (size_t step = 0; step < others.size() && sound.size() < kMostDetours; ++step) {
      auto& [leaf, paths] = others[(first_leaf + step) % others.size()];
      if (paths.empty()) {
        paths = paths_->to_leaf.list(leaf);
        std::erase_if(paths, [&](const Path& path) { return path.uplink() == up; });
      }
      if (round >= paths.size()) continue;
      const Path& path = paths[(first_spine + round + step) % paths.size()];
      const NodeId far = path.switches[2];
      const NodeId other = path.switches[1];
      const auto [out, home] = goes_up ? std::pair(up.to, other) : std::pair(other, up.to);
      const bool is_sound = !links_.has_failed(Link{out, far}) &&
                            !links_.has_failed(Link{far, home}) &&
                            !links_.has_failed(goes_up ? Link{home, up.from} : Link{up.from, out});
      (is_sound ? sound : failed).push_back({{up.from, out, far, home, up.from, self()}});
    }
  }
  failed.resize(std::min(failed.size(), kMostDetours - sound.size()));
  sound.insert(sound.end(), failed.begin(), failed.end());
  return sound;
}

int FabricMap::detours_to_include(std::span<const SegmentList> detours, Link up, int wanted) const {
  const auto is_bad = [&](NodeId from, NodeId to) {
    const Link link{from, to};
    return link != up && link != up.reversed() && links_.has_failed(link);
  };
  int included = 0;
  for (int index = 0; index < std::ssize(detours) && wanted > 0; ++index) {
    const auto& nodes = detours[index].nodes;
    if (std::ranges::adjacent_find(nodes, is_bad) != nodes.end()) continue;
    included = index + 1;
    --wanted;
  }
  return included;
}

bool FabricMap::is_loss_explained(Link link, NodeId far_leaf, Instant since) const {
  const auto explains = [&](NodeId leaf) {
    const Link other = link.to.is_spine() ? Link{link.to, leaf} : Link{leaf, link.from};
    const Condition condition = links_.condition_of(other);
    return other != link.reversed() && (condition == Condition::kGray || is_failure(condition)) &&
           links_.changed_at(other) >= since;
  };
  if (far_leaf.is_leaf()) return explains(far_leaf);
  for (size_t rack = 0; rack < leaves(); ++rack) {
    if (explains(NodeId::leaf(leaf_at(rack)))) return true;
  }
  return false;
}

FabricMap::Route FabricMap::any_path_to(LeafId leaf) const {
  const size_t paths = count_paths_to(leaf);
  return paths == 0 ? Route() : path_to(leaf, random_.below(paths));
}

FabricMap::Route FabricMap::only_way_to(LeafId leaf) const {
  const auto noted = only_ways_.find(leaf);
  if (noted == only_ways_.end()) return std::nullopt;
  const Route path = find_path_to(leaf, noted->second);
  return path && links_.has_failed(*path) ? path : std::nullopt;
}

FabricMap::Route FabricMap::sound_path_to(LeafId leaf, std::span<const Route> other_than) const {
  const size_t paths = count_paths_to(leaf);
  const auto is_drained = [this](const Path& path) {
    return !paths_->drained.empty() && std::ranges::any_of(path.links(), [this](Link link) {
      return std::ranges::binary_search(paths_->drained, link);
    });
  };
  const uint64_t first = random_.below(paths);
  for (size_t step = 0; step < paths; ++step) {
    const Path path = path_to(leaf, (first + step) % paths);
    const bool is_taken = std::ranges::count(other_than, path) > 0;
    if (!is_taken && !links_.has_failed(path) && !is_drained(path)) return path;
  }
  return any_path_to(leaf);
}

// Until a challenge has its response, one host believes nothing of the other, so both go first.
Ring<FabricMap::Waiting>& FabricMap::queue_for(const Packet& packet) {
  const bool is_urgent =
      packet.kind == PacketKind::kResponse || packet.kind == PacketKind::kChallenge;
  return is_urgent ? urgent_ : outbox_;
}

bool FabricMap::admit_to(const Ring<Waiting>& queue) {
  if (queue.size() < kLongestOutbox) return true;
  ++shed_messages_;
  return false;
}

void FabricMap::send_news(Packet packet, HostId to, const Route& path) {
  enqueue({.packet = std::move(packet), .is_news = true}, to, path);
}

void FabricMap::send(Packet packet, HostId to, const Route& path) {
  if (admit_to(queue_for(packet))) enqueue({std::move(packet)}, to, path);
}

void FabricMap::enqueue(Waiting waiting, HostId to, const Route& path) {
  if (!path && leaf_of(to) != own_leaf()) return;
  Packet& packet = waiting.packet;
  Ring<Waiting>& queue = queue_for(packet);
  packet.protocol = paths_->protocol;
  packet.source = self();
  packet.path = path_within_rack(plane());
  packet.destination = NodeId::host(to);
  packet.segments = {{NodeId::leaf(own_leaf()), packet.destination}};
  if (path) {
    packet.path = path->id;
    std::ranges::copy(path->switches, packet.segments.nodes.begin());
    packet.segments.nodes[path->length()] = packet.destination;
  }
  if (waiting.is_news) ++news_waiting_;
  queue.push(std::move(waiting));
}

std::optional<Packet> FabricMap::transmit() {
  if (urgent_.empty() && outbox_.empty()) return std::nullopt;
  Waiting next = (urgent_.empty() ? outbox_ : urgent_).pop();
  if (next.is_news) --news_waiting_;
  return std::move(next.packet);
}

std::string FabricMap::explain_cut(HostId far, bool own_cable_works) const {
  if (!knows(far)) return {};
  for (const bool outwards : {true, false}) {
    if (std::string cut = explain_cut_of_leaf(leaf_of(far), outwards); !cut.empty()) return cut;
  }
  for (const HostId host : {far, self_}) {
    // A host's only link carries its packets even while it is on probation.
    if (host == self_ && own_cable_works) continue;
    for (const Link link : {cable_of(host), cable_of(host).reversed()}) {
      if (links_.has_failed(link)) return describe(link);
    }
  }
  return {};
}

std::string FabricMap::explain_cut_of_leaf(LeafId leaf, bool outwards) const {
  std::vector<Link> failed;
  for (const Path& path : list_paths_to(leaf)) {
    const size_t before = failed.size();
    for (const Link out : path.links()) {
      const Link link = outwards ? out : out.reversed();
      if (failed.size() == before && links_.has_failed(link)) failed.push_back(link);
    }
    if (failed.size() == before) return {};
  }
  if (failed.empty()) return {};
  std::ranges::sort(failed);
  std::vector<std::string> named;
  for (const Link link : failed) {
    if (named.size() < kMostLinksNamed) named.push_back(describe(link));
  }
  const size_t others = failed.size() - named.size();
  if (others > 0) named.push_back(fmt::format("and {} more", others));
  return fmt::format("every path has failed: {}", fmt::join(named, ", "));
}

std::string FabricMap::describe(Link link) const {
  return fmt::format("{} is {}", link.name(), name_of(links_.condition_of(link)));
}

}  // namespace weft
