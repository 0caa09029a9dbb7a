#pragma once

#include "core/base/random.h"
#include "core/settings/observer.h"
#include "core/steering/steering.h"
#include "core/transport/congestion.h"
#include "core/transport/contenders.h"
#include "core/transport/request.h"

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
