#pragma once

#include <functional>
#include <memory>

#include "check/responder.h"
#include "config/cluster.h"
#include "config/key_watch.h"
#include "core/node/host.h"
#include "daemon/clients/client_server.h"
#include "daemon/joining.h"
#include "daemon/lane_thread.h"

namespace weft {

// A host's daemon: the protocol's Host, joined to its NICs, a disk and the applications of its
// machine. `weftd` and the testbed's host processes both run it, and differ only in its Devices.
class HostDaemon {
 public:
  // All must outlive the daemon.
  struct Devices {
    const Nics& nics;
    Disk& disk;
    Observer& observer;
    std::function<void(const ControlMessage&)> send_control;  // To the management network.
    check::Responder* responder = nullptr;  // For `weft check`, if the NIC is a real one.
    Joining* joining = nullptr;             // Until its wait is over.
  };

  // The calling thread is the first lane's. If others have threads, it is confined to some cores.
  static Result<std::unique_ptr<HostDaemon>> start(EventLoop& loop, const Cluster& cluster,
                                                   HostId self, Devices devices);

  // Does all that is due. Call it after every turn of the event loop, and let the loop wait no
  // longer than until the time that it returns.
  Instant poll();

  int operations_under_way() { return host_.lane_meter().operations; }

  // After the loop has stopped. Runs it for a moment more, if the disk has yet to catch up.
  void prepare_to_end();

  void receive_control(const ControlMessage& message);

  const Host& host() const { return host_; }

  // This waits for every lane's lock, so it is only for a report.
  Discards count_discards();

 private:
  HostDaemon(EventLoop& loop, const Settings& settings, HostId self, Devices devices);

  EventLoop& loop_;
  Devices devices_;
  KeyWatch keys_;
  RecordTable records_;
  Host host_;
  LinkDriver<Host> link_;
  std::unique_ptr<clients::ClientServer> clients_;

  // Last, so that they stop while clients' memory is still mapped.
  std::vector<std::unique_ptr<LaneThread>> lanes_;
};

}  // namespace weft
