#pragma once

#include "lab/network/hashed_routes.h"
#include "lab/scenario/scenario.h"

namespace weft::sim {

// A simulated fabric whose switches hash, and the little that its hosts and controller know of it.
class HashedNetwork {
 public:
  // These describe the network as it really is.
  HashedNetwork(const Hashing& hashing, const Settings& settings, const Topology& topology,
                uint64_t seed);

  const Settings& known_settings() const { return settings_; }
  const Topology& known_topology() const { return topology_; }

  // Replaces what a host has written in the fields that belong to the network.
  void enter(Packet& packet) const;

 private:
  bool has_priority_class_;
  HashedRoutes routes_;
  Settings settings_;
  Topology topology_;
};

// What hosts are told of a fabric that really has these settings.
Settings known_settings(const Hashing& hashing, Settings settings);

}  // namespace weft::sim
