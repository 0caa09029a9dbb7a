#pragma once

#include <set>
#include <string>
#include <unordered_set>
#include <vector>

#include "core/base/time.h"
#include "core/control/fabric_config.h"
#include "core/control/messages.pb.h"
#include "core/topology/topology.h"

namespace weft {

class LeaderTerm;

// Shows which cables carry data, before an operator is told that others may be unplugged. Verdicts
// cannot: probes go by the priority class, and cross only the cables that are in force.
//
// Each host tests its own cables and a share of its leaves' uplinks, so the cost for a host does
// not grow with the fabric. See CableTester. Cables are named as by Topology::cables().
class CableTests {
 public:
  // A cable that has yet to pass, and the host to test it.
  struct Owed {
    Link cable;
    NodeId tester;
  };

  // What passed before no longer counts, even for an order that is being tested already.
  void begin(uint64_t id) {
    id_ = id;
    passed_.clear();
  }
  uint64_t id() const { return id_; }

  void take_results(const pb::CableTest& passed, const Shape& shape);

  // Of the cables that `cabling` and `drains` leave in use. Those that are known to carry nothing
  // are left out, and so are those that no running host could use.
  std::vector<Owed> owed(const LeaderTerm& term, const Topology& cabling,
                         const std::set<Drain>& drains, Instant now) const;

 private:
  bool has_passed(Link cable) const { return passed_.contains(cable.bits()); }

  uint64_t id_ = 0;
  std::unordered_set<uint32_t> passed_;
};

// A sentence and a space, for an error. Empty if there are none.
std::string describe_unproved(const std::set<Link>& cables, const Topology& cabling);

}  // namespace weft
