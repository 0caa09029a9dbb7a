#pragma once

#include "base/random.h"
#include "steering/observer.h"
#include "steering/steering.h"
#include "transport/congestion.h"
#include "transport/contenders.h"
#include "transport/request.h"

namespace weft {

// What all the streams of one host share.
struct Context {
  const Settings& settings;
  const Timing& timing;
  HostId self;
  uint64_t slot_bytes;
  int ack_every;
  Steering& steering;
  Observer& observer;
  Congestion congestion;
  Random random;
  TransportCounters counters;

  // For the packet being asked for: see Host::transmit and Host::throttled_until.
  Instant start;
  Instant throttled_until = kNever;

  Contenders contenders{timing};
};

}  // namespace weft
