#pragma once

#include "core/base/random.h"
#include "core/topology/topology.h"
#include "lab/scenario/scenario.h"
#include "lab/sim/hashed_network.h"
#include "lab/sim/memory_disk.h"
#include "lab/sim/watcher.h"

namespace weft::sim {

enum class Payloads {
  kLeftOut,  // A word stands in for each payload, and no packet is encoded.
  kReal,     // Real bytes, which go through the real codec at both ends.
};

// Mixed into the seed, so that each kind of draw is independent of the others.
enum RandomStream : uint64_t {
  kCableStream = 0xcab1e,
  kClockStream,
  kJitterStream,
  kDateStream,
  kLaneStream,
  kHashStream
};

// What all the nodes of a simulation share. None of it changes while they run.
struct Context {
  Settings settings;
  SimulatedDelays delays;
  uint64_t seed = 0;
  Payloads payloads = Payloads::kLeftOut;
  Watcher* watcher = nullptr;
  MemoryDisk::Timing disks;
  Duration wall_clock_error{};
  Topology topology;  // What the controller is told, unless switches hash.
  std::optional<HashedNetwork> hashed;

  // For hosts and the controller.
  const Settings& known_settings() const { return hashed ? hashed->known_settings() : settings; }
  const Topology& known_topology() const { return hashed ? hashed->known_topology() : topology; }

  // Drawn from the seed, and the same in both directions.
  Duration delay_of_cable(NodeId one_end, NodeId other_end) const {
    const uint64_t low = std::min(one_end.bits(), other_end.bits());
    const uint64_t high = std::max(one_end.bits(), other_end.bits());
    Random random(mix(mix(seed, kCableStream), mix(low, high)));
    return delays.link_delay + scaled(delays.link_delay_spread, random.unit());
  }

  // Nothing that a node does can reach another sooner than this: the least delay of a cable, and
  // the length of the shortest packet.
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
