#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/base/time.h"
#include "core/control/fabric_config.h"
#include "core/control/reach.h"

namespace weft {

class LeaderTerm;

// A daemon that has not restarted since a plane was added confirms every config, but has no port
// in that plane.
std::set<Link> missing_ports(const LeaderTerm& term);

// Those, the links that hosts have failed, and those that switches report as dark.
std::set<Link> failed_links(const LeaderTerm& term, bool lossy_will_do);

// Finds the paths that two hosts cannot do without, by what the hosts have reported. Hosts use a
// drained link if they have no other, and somebody may be working on it.
//
// Each answer is a phrase, such as "the last healthy path from leaf0 to leaf1".
class LastPaths {
 public:
  // `unproved` has the cables that have not passed a test with data. See CableTests.
  LastPaths(const LeaderTerm& term, Instant now, const std::set<Link>& unproved = {});

  // One that crosses `part`, where that and the drains in force leave its two ends no other.
  std::optional<std::string> find_through(const std::set<Drain>& part) const;

  // One that another cabling, with its drains, would take away.
  std::optional<std::string> find_lost_in(const PathPlan& next, const Topology& cabling,
                                          const std::set<Drain>& drains) const;

  // "From a to b", if it would give them only drained paths, and they do not use such paths now.
  std::optional<std::string> find_newly_drained_in(const PathPlan& next, const Topology& names,
                                                   const std::set<Drain>& drains) const;

 private:
  struct Reading {
    Obstacles known;
    Obstacles certain = known;  // Those that would also stop a path which an order takes away.
    bool is_of_healthy_paths = true;

    std::string describe(Reach::Pair pair) const;
  };

  static std::vector<Reading> readings_of(const Shape& shape, const std::set<Link>& failed,
                                          const std::set<Link>& suspects);

  const LeaderTerm& term_;
  std::set<Link> missing_ports_;
  std::vector<Reading> readings_;
};

}  // namespace weft
