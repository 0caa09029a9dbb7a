#include "lab/sim/hashed_network.h"

namespace weft::sim {

Settings known_settings(const Hashing& hashing, Settings settings) {
  settings.shape = hashing.known_part_of(settings.shape);
  settings.planned_spines = 0;
  settings.polls_switches = false;
  if (hashing.assumed_link_rate) {
    settings.link_rate = *hashing.assumed_link_rate;
    settings.rate_is_nominal = true;
  }
  return settings;
}

HashedNetwork::HashedNetwork(const Hashing& hashing, const Settings& settings,
                             const Topology& topology, uint64_t seed)
    : has_priority_class_(hashing.has_priority_class),
      routes_(settings.shape, topology, seed),
      settings_(sim::known_settings(hashing, settings)) {
  for (const NodeId host : topology.hosts()) {
    topology_.add_cable(host, settings_.shape.neighbour(host, kFirstPlane));
  }
}

void HashedNetwork::enter(Packet& packet) const {
  packet.segments = routes_.route(packet);
  if (!has_priority_class_) packet.traffic_class = kDataDscp << 2;
}

}  // namespace weft::sim
