#pragma once

#include <map>
#include <vector>

#include "core/steering/planes.h"
#include "core/transport/request.h"
#include "core/wire/packet.h"

namespace weft {

// Full-size scouts that a lane sends to itself, by way of the leaves of a group's other hosts.
//
// A stream that gets nothing through shows only that its two ends are parted. The end to go without
// is the one whose data does not reach the racks of a majority.
class DataEchoes {
 public:
  DataEchoes(Planes& steering, HostId self) : steering_(steering), self_(self) {}

  // For a stream to `peer` that gets nothing through.
  std::vector<Packet> make_round(const Request& request, HostId peer, uint16_t bytes,
                                 Instant now) const;
  void receive(const Packet& echo, Instant now);

  // Echoes that were sent then or later have come back from the racks of a majority.
  Instant reached_majority_at(const Request& request) const;

 private:
  struct Rack {
    HostId host = 0;  // Any of its hosts.
    int weight = 0;
  };
  struct Sample {
    std::vector<Rack> racks;
    int weight_needed = 0;
  };

  Sample sample_of(const Request& request) const;
  LeafId leaf_of(HostId host) const;

  Planes& steering_;
  HostId self_;
  std::map<LeafId, Instant> echoed_at_;  // When the last that has come back was sent.
};

}  // namespace weft
