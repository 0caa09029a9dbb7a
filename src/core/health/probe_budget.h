#pragma once

#include <deque>
#include <map>

#include "core/health/fabric_map.h"
#include "core/settings/settings.h"
#include "core/settings/timing.h"

namespace weft {

enum class ProbeRate : uint8_t { kNone, kRoutine, kFast };

// The token bucket that pays for a prober's probes. Each costs a multiple of the time that it takes
// on the host's link, so probes get one part in so many of that link.
//
// Probes pass data, and could shut it out of a link that crawls. So those that return from a queue
// are charged again, for the time that they really took.
class ProbeBudget {
 public:
  ProbeBudget(const Settings& settings, Timing& timing, const FabricMap& map)
      : settings_(settings), timing_(timing), map_(map) {}

  // When the next probe may leave: any at all, or one that tests the cable `up` at this rate.
  Instant opens_at() const;
  Instant opens_at(Link up, ProbeRate rate) const;

  // While the host has data to carry, a full-size probe costs at least `least_cost`.
  void spend(const Packet& probe, Link up, ProbeRate rate, int least_cost, Instant now);
  void put_off(Duration delay) { paid_until_ += delay; }
  void put_off_routine(Duration delay) { routine_paid_until_ += delay; }
  void probe_returned(const Packet& probe, Instant arrived_at);

  void note_traffic(Instant now) { traffic_at_ = now; }
  void note_falling_behind(Instant now) { fell_behind_at_ = now; }

  // The host's cable was last seen to run at this part of its nominal rate.
  void set_cable_share(double share) { cable_share_ = share; }

  // Whether a working port into another plane can take the data that probes displace.
  void set_has_other_port(bool has) { has_other_port_ = has; }

 private:
  struct Sent {
    uint64_t stream_id;
    uint64_t number;
    Link up;  // The host's own cable, if the probe crosses no other.
    bool is_detour;
  };

  // Probes in a row that have come back late and far apart, as they do from a slow link's queue.
  // Those that a stalled host or switch has held come back together.
  struct Queue {
    // `is_witness` if no other cable can have delayed this probe, and `probers` hosts may be
    // sending theirs through it.
    void add(Instant at, Duration trip, Duration nominal, bool is_witness, int probers,
             const Timing& timing);

    Instant last_arrival;
    Duration last_trip{};
    int probes = 0;
    bool has_grown = false;  // A link that merely delays packets delays them all alike.
    Duration unpaid{};
    Instant quiet_until = Instant::min();
  };

  bool has_traffic(Instant now) const { return traffic_at_ > now - timing_.probe_return; }

  const Settings& settings_;
  Timing& timing_;
  const FabricMap& map_;

  Instant paid_until_;
  Instant routine_paid_until_;
  Instant traffic_at_ = Instant::min();
  Instant fell_behind_at_ = Instant::min();
  double cable_share_ = 1;
  bool has_other_port_ = false;

  std::deque<Sent> away_;  // A probe counts once, since a copy may be a replay of any age.
  Queue own_cable_;
  std::map<Link, Queue> uplinks_;
};

}  // namespace weft
