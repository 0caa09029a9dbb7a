#pragma once

#include <span>
#include <vector>

#include "core/base/time.h"
#include "core/wire/packet.h"

namespace weft {

// The packets of one flush, before they are stamped and tagged. That must wait until their order is
// final: a path whose packets left ahead of their stamps would seem to have the shortest queue, and
// would draw ever more of the data.
class SendBatch {
 public:
  // The packet has been given the link for `link_time`, from `departure`.
  void add(const Packet& packet, Instant departure, Duration link_time);

  // Puts the packets for each path and class next to each other. Each path keeps its order.
  void bring_groups_together();

  // Stamps the packets that measure delays with when they leave, and returns all in that order.
  std::span<Packet* const> stamp();

  void clear();

 private:
  struct Entry {
    Packet packet;
    Instant departure;
    Duration link_time;
    size_t group = 0;  // The place of the first entry that goes the same way.
  };

  std::vector<Entry> entries_;  // As they were added.
  std::vector<size_t> order_;   // Their places, as they will leave.
  std::vector<Packet*> stamped_;
};

}  // namespace weft
