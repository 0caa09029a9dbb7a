#pragma once

#include "core/topology/link_state.h"
#include "core/transport/request.h"
#include "core/wire/control_message.h"
#include "lab/network/shaped_link.h"
#include "lab/sim/memory_disk.h"

namespace weft::sim {

// Sees a simulation from outside: for checkers and for plots.
//
// Times are on the simulator's clock, on which the scenario starts at fabric_up(). Nodes run ahead
// of each other by up to two link delays, and so do the ports of a switch, so calls are in order
// only within that. With several threads, calls about different nodes may come at once.
class Watcher {
 public:
  virtual ~Watcher() = default;

  virtual void fabric_up(Instant /*origin*/) {}
  virtual void node_started(NodeId /*node*/, Instant /*now*/) {}
  virtual void node_killed(NodeId /*node*/, Instant /*now*/) {}

  // A switch is handed a packet that it will queue or drop at this link.
  virtual void packet_offered(Link /*link*/, const Packet& /*packet*/, Instant /*now*/) {}

  // A packet starts to leave a host or a switch. Returning false makes the link lose it.
  virtual bool packet_sent(Link /*link*/, const Packet& /*packet*/, const Passage& /*passage*/,
                           Instant /*now*/) {
    return true;
  }

  // Returning false makes the management network lose it.
  virtual bool control_sent(const ControlMessage& /*message*/, Instant /*now*/) { return true; }

  // As in Observer.
  virtual void link_judged(NodeId /*node*/, const LinkState& /*state*/, Instant /*now*/) {}
  virtual void link_changed(NodeId /*node*/, const LinkState& /*state*/, Instant /*now*/) {}
  virtual void packet_admitted(NodeId /*host*/, const Packet& /*packet*/, Instant /*now*/) {}
  virtual void stream_acknowledged(HostId /*host*/, const OperationId& /*operation*/,
                                   int /*stream*/, uint64_t /*offset*/, Instant /*now*/) {}
  virtual void stream_started(HostId /*host*/, const OperationId& /*operation*/, int /*stream*/,
                              uint64_t /*offset*/, Instant /*now*/) {}

  virtual void file_renamed(HostId /*host*/, const MemoryDisk::Renaming& /*renaming*/,
                            Instant /*now*/) {}

  // Again after each restart of the daemon.
  virtual void submitted(HostId /*host*/, const Request& /*request*/, Instant /*now*/) {}
  // Streams of a submitted plan have changed their lengths.
  virtual void grown(HostId /*host*/, const OperationId& /*operation*/,
                     const Schedule& /*schedule*/, const ChangedStreams& /*changed*/) {}
  // The host gives up its plan for a greater one, which it is about to submit.
  virtual void replanned(HostId /*host*/, const OperationId& /*operation*/, Instant /*now*/) {}
  virtual void completed(HostId /*host*/, const Completion& /*completion*/, Instant /*now*/) {}
};

}  // namespace weft::sim
