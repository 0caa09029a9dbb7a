#pragma once

#include <functional>
#include <memory>

#include "config/cluster.h"
#include "core/node/host.h"
#include "daemon/clients/client_server.h"
#include "daemon/nic.h"

namespace weft {

// A host's daemon: the protocol's Host, joined to a NIC, a disk and the applications of its
// machine. `weftd` and the testbed's host processes both run it, and differ only in its Devices.
class HostDaemon {
 public:
  // All must outlive the daemon.
  struct Devices {
    Nic& nic;
    Disk& disk;
    Observer& observer;
    std::function<void(const ControlMessage&)> send_control;  // To the management network.
  };

  static Result<std::unique_ptr<HostDaemon>> start(EventLoop& loop, const Cluster& cluster,
                                                   HostId self, Devices devices);
  ~HostDaemon() { devices_.nic.release_payloads(); }  // The applications' memory goes with it.

  // Does all that is due. Call it after every turn of the event loop, and let the loop wait no
  // longer than until the time that it returns.
  Instant poll();

  void receive_control(const ControlMessage& message);

  const Host& host() const { return host_; }

 private:
  HostDaemon(EventLoop& loop, const Settings& settings, HostId self, Devices devices);

  Instant receive();
  void transmit(Instant woken_at);
  Instant next_start() const { return devices_.nic.next_start(ready_at_); }

  EventLoop& loop_;
  Devices devices_;
  Host host_;
  std::unique_ptr<clients::ClientServer> clients_;
  Instant ready_at_ = kNever;  // Since when the host has had a packet to send, or when it will.
};

}  // namespace weft
