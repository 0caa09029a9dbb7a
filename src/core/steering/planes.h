#pragma once

#include <bitset>
#include <string>
#include <vector>

#include "core/base/sparse_table.h"
#include "core/steering/lane_steering.h"

namespace weft {

using PlaneSet = std::bitset<kMostPorts>;

// One lane's steering in all planes together. Within a plane, failed paths are used when there are
// no others. So planes are ranked for each peer, and only the best are offered.
class Planes {
 public:
  // `planes` holds a LaneSteering for each, which must outlive this.
  template <typename Steerings>
  Planes(const Shape& shape, HostId self, Steerings& planes) : shape_(shape), self_(self) {
    for (LaneSteering& plane : planes) {
      planes_.push_back(&plane);
      tables_.push_back(&plane.paths());
    }
  }

  int size() const { return shape_.planes; }
  LaneSteering& in(int plane) const { return *planes_[plane]; }
  PathTable& paths(int plane = 0) const { return *tables_[plane]; }
  int plane_of(PathId path) const { return plane_of_path(path, shape_.spines, size()); }
  LaneSteering& along(PathId path) const { return in(plane_of(path)); }

  struct Ranking {
    PlaneSet best;
    PlaneSet cabled;  // Those that have any path there, however bad.
  };
  // Only where there are several planes.
  Ranking rank(HostId peer);
  Grade grade(HostId peer) {  // Of the best.
    rank(peer);
    return peers_[peer].grade;
  }
  bool seems_cut_off(HostId peer) { return grade(peer) >= Grade::kSilent; }
  void prefetch(HostId peer) const { peers_.prefetch(peer); }

  // Gives a control packet a plane, and a path in it.
  void address_control(Packet& packet, HostId peer);

  // The same, but by the plane of `heard_on` if that ranks among the best.
  void address_answer(Packet& packet, HostId peer, PathId heard_on) {
    if (size() > 1 && !rank(peer).best[plane_of(heard_on)]) return address_control(packet, peer);
    paths(plane_of(heard_on)).address_control(packet, peer);
  }

  // After an unanswered packet on `path`. The next control packet to that peer takes another plane.
  void leave_plane(HostId peer, PathId path);

  // That, and as in LaneSteering.
  void report_unanswered(HostId peer, PathId path, Instant now);

  // The planes that must carry copies of a control packet that is about to leave. Those are all
  // the others, if none is believed to deliver or the peer has lately left several unanswered. The
  // one way out and the one way back may lie in any two planes, which draws would seldom both hit.
  PlaneSet take_planes_for_copies(const Packet& packet);

  // As in PathTable and LaneSteering, for the whole fabric.
  bool is_member(HostId host) const;
  bool may_predate(HostId host) const;
  bool has_caught_up() const;
  std::string explain_cut(HostId peer, bool own_cable_works) const;
  bool is_held_to_be_deaf(HostId peer) const {
    return holds_for_all_cables(peer, &LaneSteering::is_held_to_be_deaf);
  }
  bool is_held_to_be_mute(HostId host) const {
    return holds_for_all_cables(host, &LaneSteering::is_held_to_be_mute);
  }
  bool has_own_cable_failed_after(HostId peer) const {
    return holds_for_all_cables(peer, &LaneSteering::has_own_cable_failed_after);
  }

 private:
  struct Peer {
    uint32_t revision = 0;  // The sum of the tables', when it was ranked.
    uint8_t best = 0;
    uint8_t cabled = 0;
    uint8_t unanswered = 0;
    Grade grade = Grade::kSound;
    uint8_t trouble = 0;       // Rises with each unanswered packet, and falls with each single one.
    uint8_t left_to_copy = 0;  // Control packets.
  };

  int choose_for_control(HostId peer);
  bool joins(int plane, HostId peer) const {
    return paths(plane).is_cabled(self_) && paths(plane).is_cabled(peer);
  }
  bool holds_for_all_cables(HostId host, bool (LaneSteering::*holds)(HostId) const) const;

  Shape shape_;
  HostId self_;
  std::vector<LaneSteering*> planes_;
  std::vector<PathTable*> tables_;
  SparseTable<Peer> peers_{Peer()};  // By host.
  uint64_t control_turn_ = 0;
};

}  // namespace weft
