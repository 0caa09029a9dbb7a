#pragma once

#include <vector>

#include "core/base/random.h"
#include "core/settings/settings.h"
#include "core/wire/packet.h"
#include "lab/network/injected_fault.h"
#include "lab/network/poisson.h"

namespace weft {

// A full data packet that is not Weft's. It takes room in a queue and time on a link like any
// other, and goes no further. Its mark is a hop limit of zero, which no switch would forward.
Packet background_packet(const Settings& settings);
inline bool is_background(const Packet& packet) {
  return packet.hop_limit == 0;
}

// When the packets of `background` faults arrive at one node's ports: a Poisson process for each
// fault and port, which takes no notice of delay or loss. Its share is of the rate that
// `degrade` leaves the link, as the ideal reckons it. Several sources add up at a switch, which
// drops the excess. A host's link can drop nothing, so there each takes a share of what is left.
class BackgroundTraffic {
 public:
  BackgroundTraffic(const Settings& settings, NodeId self, uint64_t seed);

  // A real run moves its faults whenever its clock stands still. Time that has already been
  // played is never played again.
  void set_faults(const InjectedFaults& faults);

  Instant next_arrival() const { return next_arrival_; }

  // Returns the port of the packet that is due at next_arrival(), and moves on to the next.
  Port take();

  const Packet& packet() const { return packet_; }

 private:
  struct Source {
    Port port = 0;
    Instant until;
    Duration mean_gap;
    Random random;
    Instant next;
    InjectedFaults slowdowns;  // Those that take a share of its link first.

    Instant due() const { return next < until ? next : kNever; }
    double share_of_rate() const;
    void step();
  };

  void find_next_arrival();

  Instant next_arrival_ = kNever;
  Instant last_taken_;
  std::vector<Source> sources_;
  Shape shape_;
  NodeId self_;
  uint64_t seed_;
  Packet packet_;
  Duration packet_time_;
};

}  // namespace weft
