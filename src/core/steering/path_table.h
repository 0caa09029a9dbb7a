#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "core/health/link_table.h"
#include "core/steering/path_group.h"
#include "core/topology/path_set.h"
#include "core/wire/packet.h"

namespace weft {

// One host's paths to every other through one plane: the controller's path set, in step with the
// states of links.
class PathTable {
 public:
  PathTable(const Settings& settings, const Timing& timing, HostId self, const LinkTable& links,
            Random& random, int plane = 0, int lane = 0);

  void install(PathSet paths);
  const PathSet& path_set() const { return paths_; }
  bool has_path_set() const { return has_path_set_; }
  bool is_cabled(HostId host) const { return paths_.leaf_of[host] != kNoLeaf; }
  bool is_member(HostId host) const {
    return host < paths_.members.size() &&
           (paths_.may_be_old || (paths_.members[host] && paths_.leaf_of[host] != kNoLeaf));
  }

  // Whether the host may have been cabled since this path set was made, which has no way to it.
  bool may_predate(HostId host) const {
    return paths_.may_be_old && host < paths_.leaf_of.size() && paths_.leaf_of[host] == kNoLeaf;
  }
  NodeId own_leaf() const { return has_path_set_ ? NodeId::leaf(own_leaf_) : NodeId(); }

  // Takes the paths that cross these links out of use, or back into it.
  void follow(std::span<const LinkState> changes);

  void learn(FabricLoads&& loads);

  // See PathGroup::prove. `peer` must be on another leaf. The proof holds for one lane, or all.
  void prove(HostId peer, uint32_t check, std::span<const PathId> paths,
             std::optional<int> lane = std::nullopt);

  // A host's other lanes have tables of their own. Each of the four changes above is also given to
  // `copy_to_lanes`, which must make it to all of those before it returns.
  using Change = std::function<void(PathTable&)>;
  void lead(std::function<void(const Change&)> copy_to_lanes) {
    copy_to_lanes_ = std::move(copy_to_lanes);
  }

  // A group lives as long as this does. The hosts of a leaf share one, unless switches hash. Null
  // for this host's own leaf, within which there is only one way.
  PathGroup* to_host(HostId destination);

  // Writes the path into a packet. If there is no such path, its segment list is left empty.
  void address(Packet& packet, HostId destination, PathId path) const;
  void address_control(Packet& packet, HostId destination);

  // Counts both hosts' cables. It changes only together with revision().
  Grade grade(HostId destination);
  uint32_t revision() const { return revision_; }

  // The verdict on a dead port may wait out Timing::host_stall. Meanwhile its plane must not
  // outrank one that is only slow or lossy.
  void set_silent(bool is_silent);
  bool is_silent() const { return is_silent_; }

  // The part of its nominal rate at which the cable into that host is held to run.
  double cable_share(HostId host) const;

  void prefetch() const { policy_->prefetch(); }

  // See Silence. This is for the whole of this plane's way to a host.
  void note_missing_scout(HostId peer, bool is_repeat, Instant now);

  // That of one path to the host or, with kNoPath, of the whole way. Null if there is none.
  Silence* find_silence(HostId peer, PathId path);
  void end_silence(HostId peer, PathId path);

  std::vector<PathReport> report(LeafId leaf) const;
  std::vector<TroubledPath> troubled_paths() const;
  std::vector<TroubledPeer> troubled_peers(Instant now) const;  // In their place, if hashed.

 private:
  struct Proof {
    HostId peer;
    uint32_t check;
    std::vector<PathId> paths;
    std::optional<int> lane;

    bool operator==(const Proof&) const = default;
  };

  PathGroup& group_at(size_t place, LeafId leaf);
  PathGroup& to_leaf(LeafId leaf) { return group_at(leaf, leaf); }
  size_t place_of(HostId host, LeafId leaf) const {
    return settings_.shape.is_hashed() ? settings_.shape.leaves + host : leaf;
  }
  std::unique_ptr<PathGroup> make_group(LeafId leaf, uint64_t phase) const;
  Link cable_of(HostId host) const {
    return {NodeId::host(host), NodeId::leaf(paths_.leaf_of[host])};
  }
  void learn_of_overflow(Link link);
  void forget_explained_silences();
  Grade grade_over(Link cable) const;

  const Settings& settings_;
  const Timing& timing_;
  HostId self_;
  int plane_;
  int lane_;
  uint32_t revision_ = 1;
  bool is_silent_ = false;
  LeafId own_leaf_ = 0;  // Means nothing until there is a path set.
  const LinkTable& links_;
  Random& random_;

  std::function<void(const Change&)> copy_to_lanes_;
  std::optional<Proof> last_copied_;  // Unless another change has been made since.
  PathSet paths_;
  bool has_path_set_ = false;
  std::map<Link, LinkState> host_cables_;  // A copy, which a lane's own thread may read.
  std::map<HostId, Silence> silent_hosts_;
  std::unique_ptr<PathPolicy> policy_;

  // By leaf and then, if switches hash, by host. Each is made on first use.
  std::vector<std::unique_ptr<PathGroup>> groups_;
};

}  // namespace weft
