#pragma once

#include <vector>

#include "core/base/durable_value.h"
#include "core/transport/request.h"

namespace weft::clients {

// The latest ranks that have called for a vote on this host, kept on its disk. A reboot loses both
// their votes and the MembershipTable. Without this, a process that then joined under the old id
// could vote a second time, and give the group a second successor.
//
// No vote waits for the disk, and its failures are not reported: applications that draw a new id
// for every group do not need this.
class PastVoters {
 public:
  PastVoters(Disk& disk, Instant now);

  void add(const GroupRank& rank);
  bool contains(const GroupRank& rank) const;

  // Need not be called at any certain time.
  void advance(Instant now);

 private:
  DurableValue record_;
  DiskTaskOf<DurableValue::Found> loading_;
  std::vector<uint64_t> hashes_;  // The oldest first.
  bool has_news_ = false;
};

}  // namespace weft::clients
