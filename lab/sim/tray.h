#pragma once

#include <vector>

#include "core/base/time.h"
#include "core/topology/shape.h"
#include "core/wire/packet.h"

namespace weft::sim {

struct Arrival {
  Arrival(Instant time, Port ingress, Packet&& packet)
      : time(time), ingress(ingress), packet(std::move(packet)) {}

  Instant time;
  Port ingress;
  Packet packet;
};

// The packets that a link has been given since its receiver last ran.
using Tray = std::vector<Arrival>;

// A large fabric's trays fit in no cache. So an empty tray owns no memory: it is lent whichever
// this thread has emptied last, which is still in the cache.
void lend_memory(Tray& tray);
void empty_and_take_memory(Tray& tray);

inline void prefetch(const void* memory, size_t bytes) {
  constexpr size_t kCacheLine = 64;
  for (size_t at = 0; at < bytes; at += kCacheLine) {
    __builtin_prefetch(static_cast<const char*>(memory) + at);
  }
}

}  // namespace weft::sim
