#pragma once

#include <array>
#include <vector>

#include "core/account/lane_meter.h"
#include "core/base/random.h"
#include "core/settings/observer.h"
#include "core/steering/planes.h"
#include "core/transport/congestion.h"
#include "core/transport/contenders.h"
#include "core/transport/crowd.h"
#include "core/transport/data_echoes.h"
#include "core/transport/forwarders.h"
#include "core/transport/live_hosts.h"
#include "core/transport/rank_service.h"
#include "core/transport/receive_queue.h"
#include "core/transport/request.h"
#include "core/transport/side_lanes.h"
#include "core/transport/silence_checks.h"
#include "core/transport/tickets.h"
#include "core/wire/messages.h"

namespace weft {

// What all the streams of one lane share.
struct Context {
  const Settings& settings;
  const Timing& timing;
  HostId self;
  uint64_t slot_bytes;
  int ack_every;
  Planes& steering;
  Observer& observer;
  Congestion congestion;
  ReceiveQueue receive_queue;
  Random random;
  TransportCounters counters;
  LaneMeter meter;

  // When the packet that is being asked for starts to leave, and when the one in hand arrived.
  Instant start;
  Instant arrived_at;
  Port port = 0;  // By which either does.

  SideLanes side_lanes;  // Only the first of several lanes has any.
  RankService* ranks = nullptr;
  DriverState driver;

  Instant lost_at = Instant::min();  // When any data packet was last found to be lost.
  uint64_t dropped_runs = 0;
  Contenders contenders{timing, settings.shape.planes};

  std::array<std::vector<Receipt>, kMostPorts>
      receipts_by_plane;  // Of the acknowledgement in hand.

  LiveHosts liveness{self};  // Only the first lane asks.

  Forwarders forwarders;

  DataEchoes data_echoes{steering, self};
  SilenceChecks silence_checks;

  Tickets tickets_given;  // By this lane's receivers.
  Tickets tickets_held;   // For its senders.

  Crowd crowd;

  // Streams that take turns each send a few slots at a time. Where packets are dear, they do
  // without an acknowledgement and a tail probe for every such turn. Among a few hosts, a stream's
  // turns come so soon after each other that they share those anyway.
  bool spares_packets(const Request& request) const {
    constexpr size_t kFewestHosts = 8;
    return request.schedule.has_turns && request.hosts.size() >= kFewestHosts &&
           settings.are_packets_dear();
  }

  bool is_ready() const { return steering.paths().has_path_set() && steering.has_caught_up(); }
};

}  // namespace weft
