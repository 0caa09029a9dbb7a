#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/settings/settings.h"
#include "core/wire/packet.h"

namespace weft {

namespace pb {
class CableTest;
}

// A host's end of CableTests. For each cable that a poll names, it sends a full-size probe in the
// data class to the cable's far end and back, and the answer to a later poll says which returned.
// So it has no timer, and needs no path set: the cables may not be in force yet.
class CableTester {
 public:
  CableTester(const Settings& settings, HostId self)
      : settings_(settings), self_(NodeId::host(self)) {}

  void take_order(const pb::CableTest& order, pb::CableTest& passed);

  std::optional<Packet> transmit(Port port) {
    return unsent_.empty() ? std::nullopt : take_unsent(port);
  }

  // Other probes go by the priority class, and ask for nothing.
  static bool is_test(const Packet& packet) {
    return packet.kind == PacketKind::kProbe && packet.wants_ack;
  }
  void receive(const Packet& test);

 private:
  Port port_for(Link cable) const;
  std::optional<Packet> take_unsent(Port port);

  const Settings& settings_;
  const NodeId self_;
  uint64_t test_id_ = 0;
  uint64_t orders_ = 0;

  struct Attempts {
    uint64_t last_order = 0;  // The number of the last one for which a probe was queued.
    bool has_passed = false;
  };
  std::map<Link, Attempts> cables_;
  std::vector<Link> unsent_;
};

}  // namespace weft
