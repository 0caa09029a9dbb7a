#pragma once

#include "lab/scenario/scenario.h"
#include "lab/sim/memory_disk.h"
#include "lab/sim/watcher.h"

namespace weft::sim {

enum class Payloads {
  kLeftOut,  // A word stands in for each payload, and no packet is encoded.
  kReal,     // Real bytes, which go through the codec at every hop.
};

// What all the nodes of a simulation share. None of it changes while they run.
struct Context {
  Settings settings;
  SimulatedDelays delays;
  uint64_t seed = 0;
  Payloads payloads = Payloads::kLeftOut;
  Watcher* watcher = nullptr;
  MemoryDisk::Timing disks;

  // Nothing that a node does can reach another sooner than this: a cable's delay, and the length of
  // the shortest packet.
  Duration lookahead() const {
    return delays.link_delay + settings.link_rate.time_for(kHeaderBytes + kEthernetBytes);
  }
};

// A stretch of time that a node runs through without hearing from any other.
struct Window {
  Instant start;
  Instant end;
};

}  // namespace weft::sim
