#include "core/steering/planes.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "core/base/rounding.h"

namespace weft {
namespace {

// Labels can be wrong, so one repeated control packet in this many pays them no heed.
constexpr uint64_t kRepeatsPerLongShot = 4;

// An unanswered packet is forgotten after so many have gone without copies. Each that is not yet
// forgotten doubles the number that are copied after the next.
constexpr int kPacketsToForget = 8;
constexpr int kMostDoublings = 6;

}  // namespace

Planes::Ranking Planes::rank(HostId peer) {
  uint32_t revision = 0;
  for (const PathTable* table : tables_) revision += table->revision();
  Peer& known = peers_[peer];
  if (std::exchange(known.revision, revision) != revision) {
    known.best = known.cabled = 0;
    Grade best = Grade::kNone;
    for (int plane = 0; plane < size(); ++plane) {
      Grade grade = paths(plane).grade(peer);
      if (paths(plane).is_silent()) grade = std::max(grade, Grade::kSilent);
      if (grade == Grade::kNone) continue;
      if (grade < best) known.best = 0;
      best = std::min(best, grade);
      if (grade == best) known.best |= 1 << plane;
      known.cabled |= 1 << plane;
    }
    known.grade = best;
  }
  return {known.best, known.cabled};
}

// Strict turns would fall into step with periodic packets, and give every answer the same plane.
int Planes::choose_for_control(HostId peer) {
  const Ranking ranking = rank(peer);
  const uint64_t draw = mix(self_, ++control_turn_);
  PlaneSet choices = ranking.best;
  if (const PlaneSet tried = std::exchange(peers_[peer].unanswered, 0); tried.any()) {
    choices &= ~tried;
    // Even the last good plane is left only by chance. This packet may be no repeat, but the answer
    // to one of the peer's, and two hosts would otherwise lose all their answers in step.
    const uint64_t odds = choices.none() ? 2 : kRepeatsPerLongShot;
    if (draw % odds == 0) choices = ranking.cabled & ~tried;
    if (choices.none()) choices = ranking.best;
  }
  if (choices.none()) return 0;
  uint64_t bits = choices.to_ulong();
  for (uint64_t skip = draw / kRepeatsPerLongShot % choices.count(); skip > 0; --skip) {
    bits &= bits - 1;
  }
  return std::countr_zero(bits);
}

void Planes::address_control(Packet& packet, HostId peer) {
  paths(size() > 1 ? choose_for_control(peer) : 0).address_control(packet, peer);
}

void Planes::leave_plane(HostId peer, PathId path) {
  if (size() == 1) return;
  Peer& known = peers_[peer];
  known.unanswered = static_cast<uint8_t>(1 << plane_of(path));
  const int earlier =
      std::min(static_cast<int>(divide_up(known.trouble, kPacketsToForget)), kMostDoublings);
  if (earlier > 0) known.left_to_copy = static_cast<uint8_t>(1 << earlier);
  known.trouble = static_cast<uint8_t>((earlier + 1) * kPacketsToForget);
}

void Planes::report_unanswered(HostId peer, PathId path, Instant now) {
  leave_plane(peer, path);
  along(path).report_unanswered(peer, path, now);
}

PlaneSet Planes::take_planes_for_copies(const Packet& packet) {
  const HostId peer = packet.destination.index();
  const Ranking ranking = rank(peer);
  const bool is_cut_off = seems_cut_off(peer);
  // An echo that took a dead port with no verdict yet would make this host blame itself.
  if (peer == self_ && packet.kind == PacketKind::kProgressQuery && !is_cut_off) {
    return PlaneSet(ranking.best).reset(plane_of(packet.path));
  }
  Peer& known = peers_[peer];
  if (known.left_to_copy > 0) {
    --known.left_to_copy;
  } else if (!is_cut_off) {
    if (known.trouble > 0) --known.trouble;
    return {};
  }
  // Draws soon try all that rank best. A peer that is only late, as when it reads slowly, would
  // fall further behind with copies by those too.
  PlaneSet planes = is_cut_off ? ranking.cabled : ranking.cabled & ~ranking.best;
  return planes.reset(plane_of(packet.path));
}

bool Planes::is_member(HostId host) const {
  return std::ranges::any_of(tables_, [&](const PathTable* each) { return each->is_member(host); });
}

bool Planes::may_predate(HostId host) const {
  return std::ranges::all_of(tables_,
                             [&](const PathTable* each) { return each->may_predate(host); });
}

bool Planes::has_caught_up() const {
  return std::ranges::all_of(planes_, &LaneSteering::has_caught_up);
}

bool Planes::holds_for_all_cables(HostId host, bool (LaneSteering::*holds)(HostId) const) const {
  bool has_cable = false;
  for (int plane = 0; plane < size() && host < shape_.hosts(); ++plane) {
    if (!joins(plane, host)) continue;
    if (!(in(plane).*holds)(host)) return false;
    has_cable = true;
  }
  return has_cable;
}

std::string Planes::explain_cut(HostId peer, bool own_cable_works) const {
  if (size() == 1 || peer >= shape_.hosts()) return in(0).explain_cut(peer, own_cable_works);
  // That some port works speaks against a verdict only if all are held to have failed.
  for (PathTable* table : tables_) own_cable_works &= table->grade(self_) > Grade::kDrained;
  std::vector<std::string> cuts;
  for (int plane = 0; plane < size(); ++plane) {
    const HostId uncabled = paths(plane).is_cabled(self_) ? peer : self_;
    const std::string cut = joins(plane, peer) ? in(plane).explain_cut(peer, own_cable_works)
                                               : host_name(uncabled) + " has no cable";
    if (cut.empty()) return {};
    cuts.push_back(fmt::format("in plane{}, {}", plane, cut));
  }
  return fmt::format("{} and {} have no working plane in common: {}", host_name(self_),
                     host_name(peer), fmt::join(cuts, "; "));
}

}  // namespace weft
