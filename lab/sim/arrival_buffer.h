#pragma once

#include <vector>

#include "core/base/time.h"
#include "core/topology/shape.h"
#include "core/wire/arrival.h"

namespace weft::sim {

struct Arrival : weft::Arrival {
  Arrival(Instant time, Port ingress, Packet&& packet)
      : weft::Arrival{time, std::move(packet)}, ingress(ingress) {}

  Port ingress;
};

// The packets that a link has been given since its receiver last ran.
using ArrivalBuffer = std::vector<Arrival>;

// A large fabric's buffers are together far larger than the CPU's cache. So an empty buffer owns no
// memory, and borrows the memory that this thread returned last, which is still cached.
void borrow_memory(ArrivalBuffer& buffer);
void return_memory(ArrivalBuffer& buffer);

}  // namespace weft::sim
