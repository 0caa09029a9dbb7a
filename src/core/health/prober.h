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
  Prober(const Settings& settings, Timing& timing, const FabricMap& map, LinkTable& links,
         Random& random);

  // Returns whether the link has been cleared since the trouble that the report tells of.
  bool receive(const LossReport& report, Instant now);

  // Checks the next cable in turn, for faults that no data has met.
  void probe_next_cable(Instant now);

  // The same, but beyond this host's share, since the leaf's other hosts may be down.
  void probe_any_cable(Instant now);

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

  // Something has crossed this host's cable both ways: a probe, or a packet and its answer.
  void note_answer(Instant now) { answered_at_ = now; }
  void note_answer_by_other_port(Instant at);
  void note_unanswered(Instant now);
  bool has_had_answer_since(Instant time) const { return answered_at_ >= time; }

  // Nothing has for a while, although probes have tried.
  bool is_cut_off() const;

  // For a host that was kept from running: its probes may have been lost at its own door.
  void distrust_probes(Instant now);

 private:
  using Monitors = std::map<Link, CableMonitor>;

  CableMonitor& monitor_of(Link up, Instant now);
  bool has_room(Link up, const CableMonitor& monitor, double all_in_flight) const;
  Monitors::iterator choose(Instant now);
  void count_overflow(const LossReport& report, Instant now);
  void watch_for_stall(Duration trip, Instant arrived_at, Instant now);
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
  uint32_t checks_for_others_ = 0;
  Instant answered_at_ = Instant::min();
  Instant other_port_answered_at_ = Instant::min();

  // Of the probe that left last, among those that are back.
  Instant last_sent_at_ = Instant::min();
  Duration last_trip_{};

  std::map<Link, std::map<NodeId, Instant>> overflows_;  // The latest report, by far leaf.
  std::vector<LinkState> news_;                          // For advance() to return.
};

}  // namespace weft
