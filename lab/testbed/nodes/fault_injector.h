#pragma once

#include <vector>

#include "lab/network/node_links.h"
#include "lab/testbed/nodes/shared_tables.h"

namespace weft {

// Copies the faults that the launcher has listed onto one node's links.
class FaultInjector {
 public:
  FaultInjector(const FaultTable& table, const Settings& settings, NodeId self, NodeLinks& links)
      : table_(table), settings_(settings), self_(self), links_(links) {}

  // Applies the table if it has changed. Returns whether a new run has begun, in which case the
  // links have lost their earlier faults and measurements.
  bool update();

  // The version of the table that was last applied.
  uint64_t version() const { return version_; }

  const std::vector<Fault>& faults() const { return faults_; }

  // For how long a `stale` fault holds back a control message.
  Duration control_delay(Instant now) const;

 private:
  const FaultTable& table_;
  const Settings& settings_;
  NodeId self_;
  NodeLinks& links_;
  std::vector<Fault> faults_;
  uint64_t version_ = 0;
  uint64_t run_ = 0;
};

}  // namespace weft
