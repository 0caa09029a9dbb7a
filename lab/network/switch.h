#pragma once

#include <optional>
#include <vector>

#include "core/control/control_client.h"
#include "core/control/load_reports.h"
#include "core/health/link_watch.h"
#include "core/settings/observer.h"
#include "core/settings/settings.h"
#include "core/wire/control_message.h"
#include "core/wire/packet.h"
#include "lab/network/egress_queue.h"

namespace weft {

// A leaf or a spine, as a passive state machine. It holds no flow state and never chooses a path.
//
// It does not know how fast its links really are: the driver takes a packet from a port whenever
// that port's link is free.
class Switch : private Reporter {
 public:
  Switch(const Settings& settings, NodeId self, uint64_t seed, Observer& observer, Instant now);
  Switch(const Switch&) = delete;
  Switch& operator=(const Switch&) = delete;

  // Where receive() will queue this packet: kNoPort if it is for the switch itself, or astray.
  // A driver that lets links run lazily brings that port up to `now` first.
  Port egress_of(const Packet& packet) const {
    if (packet.segments.current() != self_ || packet.hop_limit <= 1) return kNoPort;
    return settings_.shape.port_towards(self_, packet.segments.next());
  }
  void receive(Port ingress, Packet&& packet, Instant now);

  // When the first of the packets now waiting at `port` arrived: kNever if there is none.
  Instant waiting_since(Port port) const { return queues_[port].waiting_since(); }

  // `now` is when the packet starts to leave. It may lag behind the time of other calls, but not
  // behind waiting_since().
  Packet transmit(Port port, Instant now) { return queues_[port].pop(now); }

  // Ports whose queues have stopped being empty. The driver clears the list.
  std::vector<Port>& woken_ports() { return woken_ports_; }

  // One direction of one of its cables has lost or regained its light.
  void set_light(Link link, bool lit, Instant now) { watch_.set_light(link, lit, now); }

  // The management network.
  void receive_control(const ControlMessage& message, Instant now);
  std::optional<ControlMessage> take_control();

  // Time. Calling expire() early is harmless.
  Instant deadline() const;
  void expire(Instant now);

  const PortCounters& counters(Port port) const { return queues_[port].counters(); }
  uint64_t stray_packets() const { return stray_packets_; }
  std::vector<LinkState> link_states() const { return watch_.table().states(); }

 private:
  void report(pb::Telemetry& telemetry, Instant now) const override;
  void report_loads(Instant now);
  void enqueue(Port port, Packet&& packet, Instant now);

  const Settings settings_;
  const Timing timing_;
  const NodeId self_;
  LinkWatch watch_;
  ControlClient client_;
  LoadReporter loads_;
  PacketPool pool_;
  std::vector<EgressQueue> queues_;  // By port.
  std::vector<Port> woken_ports_;
  uint64_t stray_packets_ = 0;
};

}  // namespace weft
