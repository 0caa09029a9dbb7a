#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/health/cable_monitor.h"
#include "core/health/probe_budget.h"

namespace weft {

// Probes the cables of this host's leaf, and its own, out of one budget. Every host has one, so any
// survivor can do the work.
class Prober {
 public:
  Prober(const Settings& settings, const Timing& timing, const FabricMap& map, LinkTable& links,
         Random& random);

  // Returns whether the link has been cleared since the trouble that the report tells of.
  bool receive(const LossReport& report, Instant now);

  // Checks the next cable in turn, for faults that no data has met.
  void probe_next_cable(Instant now);

  // The map has a new path set, in which cables may have come or gone.
  void follow_map(Instant now);

  void link_changed(const LinkState& state, Instant now);
  void probe_returned(const Packet& probe, Instant arrived_at, Instant now);

  ProbeBudget& budget() { return budget_; }
  std::optional<Packet> transmit(Instant now);
  Instant deadline(Instant now) const;

  // Acts on all that has happened, and returns this host's new verdicts.
  std::vector<LinkState> advance(Instant now);

  bool is_own_cable_silent() const;

  // For a host that was kept from running: its probes may have been lost at its own door.
  void distrust_probes(Instant now);

 private:
  using Monitors = std::map<Link, CableMonitor>;

  CableMonitor& monitor_of(Link up, Instant now);
  Monitors::iterator choose(Instant now);
  int cost_of(const Packet& probe, const CableMonitor& monitor, Instant now) const;
  void forfeit_unused_budget(const Packet& probe, int cost, Instant now);
  void pay(Duration link_time, int cost);
  void pay_for_slowness(Instant left_at, double cable_share);
  Duration probation_turn(Link up, Instant now) const;
  void schedule_probation(Link up, Instant now);

  const Settings& settings_;
  const Timing& timing_;
  const FabricMap& map_;
  LinkTable& links_;
  Random& random_;
  ProbeBudget budget_;

  // Each by the cable's upward direction.
  Monitors monitors_;
  std::map<Link, Instant> next_probation_;
  Link last_served_;
  ProbeRate last_rate_ = ProbeRate::kNone;
  int64_t bytes_this_turn_ = 0;
  uint32_t routine_checks_ = 0;

  Instant paid_until_;  // When the probes sent so far will have been paid for.
  Instant routine_paid_until_;
  struct Leaving {
    Duration nominal_time;
    int cost;
  };
  std::optional<Leaving> leaving_;  // The probe that is on the host's link.
  Instant link_free_at_;
  Instant traffic_at_ = Instant::min();
  Instant fell_behind_at_ = Instant::min();
};

}  // namespace weft
