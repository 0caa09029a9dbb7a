#pragma once

#include <deque>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "core/health/gossip.h"
#include "core/health/host_cable_meter.h"
#include "core/health/loss_reporter.h"
#include "core/health/prober.h"
#include "core/steering/lane_steering.h"
#include "core/steering/path_checker.h"

namespace weft {

// Everything that one host knows about one plane, and so the path of each of its packets there.
//
// A failure climbs three steps. The loss reporter asks a prober on each leaf of a troubled path to
// test its half. A prober's verdict goes into its link table, and gossip takes it to every host.
// There the path table takes the link's paths out of use. The news that a host's own cable has
// failed, or its leaf's last uplink, cannot leave that way, so another plane's gossip carries it.
//
// Where switches hash, no packet can be sent round a loop, and no link can be named. The map from
// which all of that works then stays empty, as in a plane into which the host has no cable. Senders
// leave bad paths by themselves, and path checks find the ways for control packets.
class Steering final : public LaneSteering {
 public:
  // It is to be appended to `planes`, the host's Steering for each.
  Steering(const Settings& settings, Timing& timing, HostId self, uint64_t seed, Observer& observer,
           Calendar calendar, std::deque<Steering>& planes, int plane);

  void install(PathSet paths, Instant now);

  PathTable& paths() override { return paths_; }
  const PathTable& paths() const { return paths_; }
  const LinkTable& links() const { return links_; }
  double own_cable_share() const override { return own_cable_.known_share(); }
  void note_processor_busy(bool is_busy) { own_cable_.note_processor_busy(is_busy); }

  // This host may itself have dropped the probes that are out.
  void distrust_probes(Instant now) { prober_.distrust_probes(now); }
  bool is_timing_own_cable() const { return own_cable_.is_mid_train(); }
  bool take_news_of_host_cables() { return std::exchange(has_news_of_host_cables_, false); }
  bool has_caught_up() const override { return is_uncabled_ || gossip_.has_caught_up(); }
  bool has_sound_cable() const { return map_.knows(self()) && !links_.has_failed(own_cable()); }

  // The port has no light, which needs no probe to prove it.
  void note_darkness(Instant now);

  // Lanes may send until then. A host that is frozen for longer may miss news of failed links,
  // which goes stale in its socket, so it must first catch up again. So must one whose cable was
  // out. expire() renews this lease, and an arrival may end it.
  Instant lease() const { return lease_; }

  std::string explain_cut(HostId peer, bool own_cable_works) const override {
    return map_.explain_cut(peer, own_cable_works);
  }
  bool is_held_to_be_deaf(HostId peer) const override {
    return map_.knows(peer) &&
           links_.condition_of(map_.cable_of(peer).reversed()) == Condition::kBlackholed;
  }
  bool is_held_to_be_mute(HostId host) const override {
    return map_.knows(host) && links_.condition_of(map_.cable_of(host)) == Condition::kBlackholed;
  }
  bool has_own_cable_failed_after(HostId peer) const override {
    // A failure's version is its date.
    return links_.state_of(map_.cable_of(map_.self().index())).version >
           links_.state_of(map_.cable_of(peer).reversed()).version;
  }

  void report_loss(HostId destination, PathId path, Instant now) override;
  void report_drop(HostId destination, PathId path, Instant now) override;
  void report_overflow(HostId destination, PathId path, Instant now) override;
  void report_lost_ack(HostId from, PathId path, Instant now) override;
  void report_unanswered(HostId destination, PathId path, Instant now) override;
  void report_stall(HostId destination, PathId path, Instant now) override;
  void report_delay(HostId destination, PathId path, Instant now) override;

  // One of those reports, which a side lane has made.
  using Report = void (LaneSteering::*)(HostId, PathId, Instant);
  void hear_from_lane(int lane, Report report, HostId peer, PathId path, Instant now);

  void count_traffic(HostCableMeter::Direction direction, Instant now) override {
    if (own_cable_.count(direction, now)) wake(now);
    prober_.budget().note_traffic(now);
    if (++packets_ % kPacketsPerComparison == 0) run_routine_checks(now);
  }

  // Probes, loss reports, notices and path checks.
  void receive(const Packet& packet, Instant now, Instant arrived_at);
  void note_acknowledgement(Instant now) {
    acknowledged_at_ = now;
    // With several planes, it may answer a packet that left by another.
    if (map_.has_other_planes()) return;
    prober_.note_answer(now);
    if (was_cut_off_) rejoin(now);
  }
  void note_link_free(Instant start) {
    prober_.budget().set_cable_share(own_cable_.latest_share());
    own_cable_.note_link_free(start);
  }
  std::optional<Packet> transmit(Instant now) {
    return may_have_packet_ ? next_packet(now) : std::nullopt;
  }

  // Queues a small message, by one path that is believed to work or, if the link keeps up, by them
  // all.
  void send(const Packet& packet, HostId to, bool by_every_path);
  uint64_t shed_messages() const { return messages_.shed_messages(); }

  Instant deadline() const { return deadline_; }
  void expire(Instant now);

 private:
  static constexpr uint32_t kPacketsPerComparison = 2048;
  static constexpr uint32_t kPacketsPerRoutineProbe = 16 * kPacketsPerComparison;

  HostId self() const { return map_.self().index(); }
  Link own_cable() const { return map_.own_cable(); }
  bool is_hashed() const { return &messages_ != &map_; }
  void check_paths(int lane, HostId peer, Instant now);
  void expire_path_checks(Instant now);
  void announce(std::vector<LinkState> verdicts, Instant now);
  bool can_carry(Instant now) const;
  Steering* choose_carrier(int turn, Instant now);
  void hand_over_stranded_news(Instant now);
  std::vector<LinkState> news_of_being_cut_off() const;
  void remind_by_another_plane(Instant now);
  bool may_be_parted() const;
  void compare_by_another_plane(Instant now);
  bool learn_from_another_plane(const Notice& notice, Instant now);
  void note_plane_lost_by(HostId host, Gossip& carrier, Instant now);
  void run_routine_checks(Instant now);
  void receive_loss_report(const LossReport& report, HostId from, Instant now);
  void receive_notice(const Notice& notice, HostId from, Instant now);
  std::optional<Packet> next_packet(Instant now);
  bool has_other_port() const;
  void rejoin(Instant now);
  void catch_up(Instant now);
  void renew_lease(Instant now);
  void follow_changes(Instant now);

  // All timed work waits for expire(), by when the driver has handed in everything that has
  // arrived.
  void wake(Instant now) { deadline_ = std::min(deadline_, now); }

  const Timing& timing_;
  std::deque<Steering>& planes_;
  const int plane_;
  bool is_uncabled_ = false;  // The path set gives this host no cable into the plane.
  Random random_;
  LinkTable links_;
  PathTable paths_;
  FabricMap map_;
  std::unique_ptr<FabricMap> hashed_map_;
  FabricMap& messages_;  // One of those two: the way to other hosts.
  Prober prober_;
  HostCableMeter own_cable_;
  LossReporter reporter_;
  Gossip gossip_;
  std::vector<PathChecker> path_checkers_;  // One or, since a hash tells them apart, by lane.

  uint32_t packets_;
  Instant idle_check_at_ = kNever;
  Instant reminder_at_ = kNever;  // For announcing that this host or its leaf is cut off.
  int reminders_ = 0;
  uint16_t comparisons_ = 0;  // By other planes.
  Instant acknowledged_at_ = Instant::min();
  bool was_cut_off_ = false;   // And nothing has crossed its cable since.
  std::set<LeafId> lost_too_;  // Where the latest reminder has met hosts without this plane.
  Instant lease_ = kNever;
  Instant renewal_at_ = kNever;  // While it is catching up.
  bool may_have_packet_ = false;
  bool has_news_of_host_cables_ = false;
  Instant deadline_ = kNever;
};

}  // namespace weft
