#pragma once

#include <map>
#include <set>
#include <vector>

#include "lab/scenario/scenario.h"
#include "lab/scenario/workload.h"

namespace weft {

// The least time in which a step's payload can cross the fabric's tightest cut, as capacity follows
// the faults. The cuts are each host's links, each rack's uplinks together, its downlinks together,
// the spines that join each ordered pair of racks and, with several planes, what those can carry
// between each ordered pair of hosts.
class Ideal {
 public:
  explicit Ideal(const Scenario& scenario);

  // A cut's capacity, in links, in each period. A new period begins when a fault starts or ends.
  using Profile = std::vector<double>;

  // Of all cuts with the same profile only the most loaded matters, so only its bytes are kept.
  using Loads = std::map<Profile, double>;

  // The result is the same for every step, unless its transfers or parts are drawn, or hosts have
  // `left`.
  Loads loads(const Workload& workload, int step, const std::set<HostId>& left = {}) const;

  // Infinite if some cut never carries its bytes.
  double seconds(const Loads& loads, Duration start) const;

 private:
  // The fraction of a link's capacity that is left.
  struct Capacity {
    double strict = 1;   // A lossy link counts as nothing.
    double lenient = 1;  // It counts for what gets through.
  };
  using Capacities = std::vector<Capacity>;  // In each period.

  // Hosts or leaves, and the least that a job's tensors make them carry.
  struct Parties {
    std::map<NodeId, double> sent;
    std::map<NodeId, double> received;
    double together = 0;  // Each way.

    // `hosts` says how many of a group's each party has.
    void add(JobKind kind, const std::map<NodeId, double>& hosts, double size);
  };

  Loads loads_of_any_algorithm(const Workload& workload, const std::set<HostId>& left) const;
  void add_loads(Loads& loads, const Parties& parties) const;
  Profile profile_of_cut(Link cut) const;
  Capacities between_hosts(Link cut, int plane) const;
  const Capacities& between_racks(Link cut, int plane) const;
  Capacities of_link(Link link) const;
  Capacities constant(double links) const {
    return Capacities(changes_.size() - 1, {links, links});
  }
  static void widen(Capacities& sum, const Capacities& beside);
  static void narrow(Capacities& least, const Capacities& behind);

  Shape shape_;
  Rate rate_;
  std::vector<Duration> changes_;  // The periods' bounds, 0 to kForever.
  std::map<Link, Capacities> harmed_;
  std::set<HostId> with_harmed_cable_;
  mutable std::map<std::pair<Link, int>, Capacities> between_racks_;  // Many hosts share each.
};

}  // namespace weft
