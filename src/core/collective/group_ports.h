#pragma once

#include <map>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "core/base/bitmap.h"
#include "core/collective/roster.h"
#include "core/topology/link_state.h"
#include "core/topology/plane_view.h"

namespace weft {

// The ports of a group's hosts and where they lead, as host `self` believes. What it cannot know it
// takes to work. So it may miss that two others are apart, but it knows whom it cannot reach
// itself.
class GroupPorts {
 public:
  // The arguments must outlive this. If `planes` is empty, every cable is taken to exist.
  GroupPorts(const Roster& roster, const Shape& shape, HostId self,
             std::span<const LinkState> links, std::span<const PlaneView> planes);

  // They part no hosts and can be very many, so only those who need rates pay for them.
  void note_drains();

  bool are_all_well() const { return unwell_.empty() && thin_leaves_.empty(); }

  double rate_of(HostId host) const;  // In ports.

  // Those that have no path to some other host of the group.
  std::set<HostId> hosts_apart() const;

 private:
  // One host's cables, each by its worse direction. Sets of planes have a bit for each.
  struct Ports {
    std::vector<double> shares;
    unsigned lit = 0;  // Anything gets through.
    unsigned failed = 0;
    unsigned drained = 0;
  };

  // Hosts of one rack with the same lit ports reach the same others.
  using Place = std::pair<int, unsigned>;

  void note_cabling();
  void note_port(const LinkState& state);
  void note_dead_uplink(Link link);
  Ports* ports_of(HostId host);  // Null outside the group.
  Place place_of(HostId host) const;
  Bitmap cabled_spines(LeafId leaf) const;
  Bitmap live_spines(LeafId leaf) const;
  unsigned planes_cut_at(int rack) const;
  bool are_joined(Place one, Place other) const;

  const Roster& roster_;
  const Shape& shape_;
  HostId self_;
  std::span<const PlaneView> planes_;
  Ports sound_;
  unsigned lost_with_others_ = 0;  // Planes that this host has lost, and not alone.
  std::map<HostId, Ports> unwell_;
  std::map<LeafId, Bitmap> live_spines_;  // Of leaves that have lost some.
  std::set<LeafId> thin_leaves_;          // Those left with half at most. Any two others share one.
};

}  // namespace weft
