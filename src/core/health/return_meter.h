#pragma once

#include <deque>

#include "core/settings/settings.h"
#include "core/settings/timing.h"
#include "core/wire/packet.h"

namespace weft {

// Notices that a host's probes are queueing for its own cable on their way back, and holds the next
// ones until data has had its turn. It needs no verdict on the cable: that takes data to prompt it,
// and on a cable that is slow enough towards the host, probes let none through.
//
// Two signs must agree. Probes to the leaf and back are late, which no other cable can cause. And
// no two probes arrive close together, as they do when it is the host that is late.
//
// Probes can fill a link between switches too, which may be somebody's last path. The first sign is
// then that they return only after they were given up, and so are no longer clocked by their
// returns.
class ReturnMeter {
 public:
  ReturnMeter(const Settings& settings, const Timing& timing)
      : settings_(settings), timing_(timing) {}

  // For a probe that crosses no cable but the host's own.
  void note_own_loop(const Packet& probe);

  void probe_returned(const Packet& probe, Instant arrived_at);

  // No probe should leave before this.
  Instant quiet_until() const { return quiet_until_; }

 private:
  struct Name {
    uint64_t stream_id;
    uint64_t number;

    bool operator==(const Name&) const = default;
  };

  // Probes in a row that have all come back late and far apart.
  struct Run {
    int probes = 0;
    bool is_proven = false;  // One was to the leaf and back, or so late that it was given up.
    Duration unpaid{};       // The cable's time that they took, and data has not been given back.
  };

  bool take_own_loop(const Packet& probe);

  const Settings& settings_;
  const Timing& timing_;

  std::deque<Name> on_own_loop_;  // In the order of leaving.
  Run run_;
  Instant last_arrival_;
  Instant quiet_until_ = Instant::min();
};

}  // namespace weft
