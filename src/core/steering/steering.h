#pragma once

#include <optional>

#include "core/health/link_table.h"
#include "core/health/neighbour.h"
#include "core/health/probe.h"
#include "core/health/prober.h"
#include "core/steering/loss_monitor.h"
#include "core/steering/path_table.h"

namespace weft {

// Everything that one host knows about the fabric, and so the path of each of its packets.
//
// A failure climbs three steps. The loss monitor rests the path of a lost packet, and asks a prober
// on each of the two leaves to try their half of it. A prober's verdict goes into its link table,
// which neighbours flood to every host. There the path table takes the link's paths out of use.
class Steering {
 public:
  Steering(const Settings& settings, const Timing& timing, HostId self, uint64_t seed,
           Observer& observer, Instant now);

  PathTable& paths() { return paths_; }
  const PathTable& paths() const { return paths_; }
  const LinkTable& links() const { return links_; }
  bool has_caught_up() const { return leaf_.has_caught_up(); }

  // What the transport has seen. LossMonitor says what each means.
  void report_loss(HostId destination, SpineId spine, Instant now) {
    if (loss_monitor_.report_loss(destination, spine, now)) stir(now);
  }
  void report_lost_ack(HostId from, SpineId spine, Instant now) {
    if (loss_monitor_.report_lost_ack(from, spine, now)) stir(now);
  }
  void report_doubt(HostId destination, SpineId spine, Instant now) {
    if (loss_monitor_.report_doubt(destination, spine, now)) stir(now);
  }
  void count_traffic(Instant now) {
    if (loss_monitor_.count_traffic()) patrol(now);
  }

  // Notices, probes and suspicions.
  void receive(const Packet& packet, Instant now);
  std::optional<Packet> transmit(Instant now) {
    return may_have_packet_ ? next_packet(now) : std::nullopt;
  }

  Instant deadline() const { return deadline_; }
  void expire(Instant now);

 private:
  void patrol(Instant now);
  std::optional<Packet> next_packet(Instant now);
  void stir(Instant now);

  Random random_;
  LinkTable links_;
  uint32_t changes_followed_ = 0;
  Neighbour leaf_;
  ProbeRoutes routes_;
  Prober prober_;
  PathTable paths_;
  LossMonitor loss_monitor_;

  bool may_have_packet_ = true;
  Instant deadline_;
};

}  // namespace weft
