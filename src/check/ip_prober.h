#pragma once

#include <memory>

#include "check/messages.pb.h"
#include "check/probe_inbox.h"
#include "config/cluster.h"
#include "io/descriptor.h"

namespace weft::check {

// What ProbeSocket is to an SRv6 network, for an ordinary one.
class IpProber {
 public:
  // `cluster` must outlive it.
  IpProber(const Cluster& cluster, NodeId self, std::shared_ptr<ProbeInbox> inbox)
      : cluster_(cluster), self_(self), inbox_(std::move(inbox)) {}

  ProbeInbox& inbox() const { return *inbox_; }

  // Sends one packet of it, from a new port and so by a route of its own. Returns the bytes that it
  // costs a link. A packet that the kernel refuses is simply lost.
  int send(const pb::Probe& probe, uint64_t round, bool is_priority) const;

 private:
  const Cluster& cluster_;
  NodeId self_;
  std::shared_ptr<ProbeInbox> inbox_;
};

}  // namespace weft::check
