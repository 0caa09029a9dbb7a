#pragma once

#include <array>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "core/base/random.h"
#include "core/base/ring.h"
#include "core/health/link_table.h"
#include "core/topology/path_set.h"
#include "core/wire/packet.h"

namespace weft {

// The routes by which probes test one cable. Each starts and ends at the probing host, so no other
// host need be awake.
struct Loops {
  // A detour has the number of the direction that it crosses.
  enum Kind : uint8_t {
    kUp,       // Up the cable, and home by another leaf and another spine.
    kDown,     // The same, backwards.
    kCable,    // To the far end and straight back: both directions, and no other cable.
    kControl,  // To the leaf and back: what all the others have in common.
  };
  static constexpr int kKinds = 4;
  static constexpr std::array<Kind, 2> kDirections = {kUp, kDown};
  static constexpr Kind reverse_of(Kind direction) { return direction == kUp ? kDown : kUp; }

  // By kind. There may be no detours, and a host's own cable has no control either.
  std::array<std::vector<SegmentList>, kKinds> routes;
  bool has_detours() const { return !routes[kUp].empty(); }
};

// A plane as one host's path set shows it, and the way to any other host for small messages.
// It is empty until there is a path set.
class FabricMap {
 public:
  FabricMap(HostId self, const LinkTable& links, Random& random, int planes = 1)
      : self_(self), planes_(planes), links_(links), random_(random) {}

  // `paths` must live until the next call.
  void install(const PathSet& paths);
  bool knows(HostId host) const {
    return paths_ != nullptr && host < paths_->leaf_of.size() && leaf_of(host) != kNoLeaf &&
           own_leaf() != kNoLeaf;
  }
  bool knows(Link link) const { return paths_ != nullptr && paths_->has_link(link); }

  NodeId self() const { return NodeId::host(self_); }
  LeafId own_leaf() const { return leaf_of(self_); }
  LeafId leaf_of(HostId host) const { return paths_->leaf_of[host]; }
  Link cable_of(HostId host) const { return {NodeId::host(host), NodeId::leaf(leaf_of(host))}; }
  Link own_cable() const { return cable_of(self_); }
  size_t leaves() const { return paths_ == nullptr ? 0 : paths_->to_leaf.size() / planes_; }
  LeafId leaf_at(size_t rack) const { return static_cast<LeafId>(plane() * leaves() + rack); }
  bool has_other_planes() const { return planes_ > 1; }
  int plane() const { return paths_->plane; }
  std::span<const HostId> hosts_on(LeafId leaf) const {  // The members.
    const auto fewer = incomplete_leaves_.find(leaf);
    return fewer == incomplete_leaves_.end() ? paths_->hosts_on(leaf) : fewer->second;
  }
  std::span<const Link> uplinks() const { return uplinks_; }
  int64_t failed_uplinks() const;    // In either direction.
  bool is_own_leaf_cut_off() const;  // That is all of them.

  // Empty for kNoLeaf: a new path set may drop a host to which a message is still owed.
  std::vector<Path> list_paths_to(LeafId leaf) const {
    return leaf == kNoLeaf ? std::vector<Path>() : paths_->to_leaf.list(leaf);
  }
  size_t count_paths_to(LeafId leaf) const {
    return leaf == kNoLeaf ? 0 : paths_->to_leaf.count(leaf);
  }
  std::optional<Path> find_path_to(LeafId leaf, PathId id) const {
    return leaf == kNoLeaf ? std::nullopt : paths_->to_leaf.find(leaf, id);
  }
  Path path_to(LeafId leaf, size_t index) const { return paths_->to_leaf.at(leaf, index); }

  // Who tests a link. All who suspect it ask the same host first, and then the same successors, so
  // it is tested once and the work is spread over the leaf.
  HostId prober_of(Link link, int turn) const;

  // For how long a failed or marked link must be probed, if that begins at `start`.
  Duration probation(const LinkState& state, const Timing& timing, Instant start) const;

  // The upward direction of a link's cable, if this host can test it.
  std::optional<Link> own_cable_of(Link link) const;
  Loops loops_through(Link up) const;

  // How many of these detours round a cable, from the first, take in `wanted` whose other links are
  // now believed to work, or as many such as there are. So 0 if there is none.
  int detours_to_include(std::span<const SegmentList> detours, Link up, int wanted) const;

  // Whether the other link of the path between `link` and `far_leaf` has been found to lose packets
  // since that time. Without a far leaf, any path through `link` will do.
  bool is_loss_explained(Link link, NodeId far_leaf, Instant since) const;

  // A path that is believed to work, if there is one, and else any. None within this host's leaf.
  using Route = std::optional<Path>;
  Route sound_path_to(LeafId leaf, std::span<const Route> other_than = {}) const;
  Route any_path_to(LeafId leaf) const;

  // A path that has delivered when none that is believed to work did. None unless there is one, and
  // it is still labelled failed.
  void note_only_way(LeafId leaf, PathId path) { only_ways_[leaf] = path; }
  Route only_way_to(LeafId leaf) const;

  // Queues news of a link, however much is waiting. So the caller must keep it while there is no
  // room. Other messages do not count against that room, or a flood of them could starve the news.
  void send_news(Packet packet, HostId to, const Route& path);
  bool has_news() const { return news_waiting_ > 0; }
  bool has_room_for_news() const { return news_waiting_ < kLongestOutbox; }

  // Queues a question or an answer. A full queue sheds it, and it is asked again.
  void send(Packet packet, HostId to, const Route& path);
  void send(Packet packet, HostId to) { send(std::move(packet), to, sound_path_to(leaf_of(to))); }

  // One of several packets goes whole or not at all: if it is admitted, send each part.
  bool admit_message() { return admit_to(outbox_); }
  void send_part(Packet packet, HostId to, const Route& path) {
    enqueue({std::move(packet)}, to, path);
  }

  uint64_t shed_messages() const { return shed_messages_; }
  std::optional<Packet> transmit();
  bool has_urgent_backlog() const { return !urgent_.empty(); }

  // The failed links that cut this host off from another, in words; empty if none does.
  std::string explain_cut(HostId far, bool own_cable_works) const;

 private:
  static constexpr size_t kLongestOutbox = 4096;

  struct Waiting {
    Packet packet;
    bool is_news = false;
  };

  bool has_failed_either_way(Link link) const {
    return links_.has_failed(link) || links_.has_failed(link.reversed());
  }
  Ring<Waiting>& queue_for(const Packet& packet);
  bool admit_to(const Ring<Waiting>& queue);
  void enqueue(Waiting waiting, HostId to, const Route& path);
  std::vector<SegmentList> detours(Link up, bool goes_up) const;
  std::string explain_cut_of_leaf(LeafId leaf, bool outwards) const;
  std::string describe(Link link) const;

  HostId self_;
  int planes_;
  const LinkTable& links_;
  Random& random_;
  const PathSet* paths_ = nullptr;
  std::map<LeafId, std::vector<HostId>> incomplete_leaves_;  // Their members.
  std::vector<Link> uplinks_;
  std::map<LeafId, PathId> only_ways_;
  Ring<Waiting> outbox_;
  Ring<Waiting> urgent_;
  size_t news_waiting_ = 0;
  uint64_t shed_messages_ = 0;
};

}  // namespace weft
